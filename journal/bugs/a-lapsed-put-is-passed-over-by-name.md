# The oracle misses a lapsed put that a claim on another version has passed over

Kind: a wrong check. Status: fixed. Found by: a fresh seed of `cairn-sim cluster --versions always`.

## How it showed

Seed 536515272305121 ended with "disk 2 destroyed ..., which the members lack". A put of a new version
was flushed by disks 1 and 2, and nobody was told of it. Then both lost it: disk 1's whole machine was
restored, in a cluster that was said never to be, and disk 2 was rolled back. Disk 2 later got an image
that had the put again, and its roll-back went on record. Disk 1 kept its vote on the false word.
With disk 4 it took a claim on the `null` version of that name, which did not see the put.
Disk 2 then dropped it. That is right: handing it over would have undone the claim.

## Cause

`was_passed_over` lets a write go that a limit had cost before a claim on the same key passed it over.
`was_passed_over_by_name`, its counterpart for a claim on another version of the name, lacked that case.

## Fix

It now has it. The write must have lapsed by `Limits::lapse` before it was dropped, and before any member had
such a claim. As before, no answer may have named the write, unless it was sent anew. Cairn is unchanged.

## Test

The seed fails without the change and passes with it. It has no scene.
