# A right that was withdrawn returns when the registry and the nodes' folders are restored

Kind: security. Status: open.

## How it showed

By reading, and then in a staged scene. A key's right is withdrawn. The registry and every `state_dir` are restored to before that, and the disks are left as they are. The key has
the right again. The same goes for public reads and CORS rules. By reading, a revoked key also returns if the registry is lost and all nodes crash within seconds of the revocation.

## Cause

The disks' [catalog](../buckets-on-the-disks.md) keeps only what never stops being true: buckets, removals and revocations. A right can be granted and withdrawn again and again, so
its entries would need an order between two histories of the map.

## Attempts

None was made, for lack of time. A fix seems possible: the disks of most nodes could flush the place in the map's history of the last withdrawal, and a map that lacks it could grant nothing until an
operator has looked through the rights. Until then, do that by hand after such a restore, with `cairn admin keys` and `buckets`.

## Test

`known_issue_a_withdrawn_right_returns_with_a_restored_registry`, in `crates/sim/tests/cluster/registry_runs.rs`.
