# A device that has grown is lost with its first superblock area

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

On a device larger than its disk, damage to the two copies of the first area left the disk "damaged beyond repair", though the second area was intact.

## Cause

Only the first area said where the second was. Without it, recovery looked at the end of the device.

## Fix

Two signposts hold the disk's size: one in the spare sector before the first extent, and one at the device's present end if that is beyond the disk.
Formatting and opening write those that are lacking. A search was rejected, as it would read all of a foreign or ruined device, and could believe a client's bytes.

A disk of format 2 has them from its first opening by this release. A device that has grown and loses its first 16 KiB before it is next opened is still not found.

## Test

`sim/tests/store/growth.rs`.

## Cost

One or two more reads at each opening. The disk format is now 3; format 2 is still read.

Attacked: only read. Nothing was found.
