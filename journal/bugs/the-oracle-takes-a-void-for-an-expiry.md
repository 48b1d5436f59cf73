# The oracle takes a voided put for an early expiry

Kind: a wrong check. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

On fa590a3d, `cairn-sim lifecycle --seed 331301042529802` says that a version of `cats/10` "was not due".

| At | The trace shows |
|---|---|
| 0.198 s | The put begins, and reaches disk 4. Its other two commits are delivered only at 3.016 s. |
| 0.238 s | Objects begin to rot. |
| 0.818 s | A get finds no object. No answer ever names this version. |
| 1.276 s | The other members fail to copy it. |
| 1.344 s | Disk 4's node writes the tombstone, and counts `voided_partial_writes`. |

The bucket's only rule was for lone markers, and did nothing here.

## Cause

The oracle took every tombstone that followed its version, and that no client had asked for, for an expiry. A void has the same form. Cairn was right.

## Fix

The check of ages leaves out a version if only one drive ever had it, that drive was harmed, and no answer named it. An expiry reads at a quorum first, which puts its version on two drives. All other checks still apply.

## Test

`a_failed_put_that_rots_is_made_void_under_a_rule_and_no_other_version_goes` fails with the seed's words under the old oracle. The product is unchanged, so there is no cost.

## A lead that this does not explain

[An overdue object](../attacking-expiry-and-locks.md) was once read 8 ms after its rule's removal, and then went. By reading, an expiry's commits are taken only in the epoch of their ballot, which the removal ends.
So a tombstone on one disk, which spreads later, fits it, as the manual allows. It was not reproduced.
