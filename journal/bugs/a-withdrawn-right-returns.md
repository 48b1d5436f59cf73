# A right that was withdrawn returns when the registry and the nodes' folders are restored

Kind: security. Status: fixed. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

By reading, and then in a staged scene. A key's right is withdrawn. The registry and every `state_dir` are restored to before that, and the disks are left as they are. The key has
the right again. The same went for public reads and CORS rules.

The threat model also said that a revoked key may return if the registry is lost and all nodes crash within seconds. For a revocation that was answered, that had stopped being true when the disks got their
catalog. It now has a scene, which needed no fix.

## Cause

The disks' [catalog](../buckets-on-the-disks.md) keeps only what never stops being true, and a right can be granted and withdrawn again and again. Also, CORS rules were neither ratified nor confirmed
with other nodes: a node applied whatever its own map had.

## Fix

"It has been withdrawn so many times" does stay true. The map keeps that count for each *privilege*: a key's right on a bucket or on all, its leave to create buckets, a bucket's public reads, and its
CORS rules. Reducing a right and replacing rules count too. The disks keep the counts, and a map with a lower one loses that privilege and no other. The operator's next step is to grant it again.

A change of a privilege is in force as soon as the registry has it, as before, and is answered once the disks of most nodes have it. A node that has yet to hear the disks makes it a second time
afterwards, so that an old withdrawal does not undo a new grant. Preflights now wait for the same first check as other requests.

A disk used to flush the catalog only at a moment when all of it was ratified, so a flood of changes could keep a revocation from being answered. It now waits only for what it is about to flush.

The counts first outlived their bucket, so a client could add two for good with each bucket that it created and removed. They now go with it: a map that still has the bucket learns of the removal, and
makes it private. The second removal of a bucket that has come back is no news to such a map, so it is counted as the withdrawal of everything on that bucket.
At first such a bucket kept its other counts instead. A registry from before its creation then dropped them, and a later backup, restored after that one, made the bucket public again.

Not covered: a withdrawal that commit 13e223f made was never counted. Repeating it after the upgrade counts it.

## Test

`a_withdrawn_right_does_not_return_with_a_restored_registry` in `registry_runs.rs`, the scenes about privileges in `catalogs.rs`, and on real processes
`cors_rules_that_were_replaced_do_not_return_with_the_folders`.

Attacked: a recovered bucket is private in all three ways in which one comes back. With 24 nodes, slow disks and 120 changes of CORS rules a second, a revocation took at most 0.7 s in the simulator.

## Cost

- Changes of CORS rules need most nodes to be answered. Those and changes of rights need their disks too, and each withdrawal is one flush on every disk. None of this was timed.
- The map and each disk keep one count for each privilege that was withdrawn, until its bucket is removed. A revoked key's counts stay. The map's format and the catalog's have one more item.
- After a restore, a right that was only reduced since the backup, or withdrawn and granted again, is gone altogether. So are CORS rules that were replaced.
- A node that has started answers preflights with 503 until it has heard most nodes.
