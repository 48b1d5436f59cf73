# A node of an earlier build joins the cluster, and misreads the map in silence

Kind: lost data. Status: fixed. Found by: not recorded.

## How it showed

By reading. After commit c8219df the map got two more fields, and its roll call a new meaning, but its format was still 8 and the wire's still `cairn/2`. A node of that commit ignores what is left over.
It would have swept a bucket that it should [revive](an-old-disk-removes-a-recovered-bucket.md), and as the controller it would have written a map without those fields for all others to read.

## Cause

The change was made so that the new build reads old maps. Nothing kept the old build from reading new ones.

## Fix

The map's format is 9, and the wire's is `cairn/3`. The earlier build refuses both. Format 8 is still read. It does not say which removals came after a rebuild, so in a map that was ever rebuilt all are unsure.

## Test

`a_map_from_before_unsure_removals_and_counts_of_creations_is_read` and `a_peer_with_no_wire_format_in_common_is_refused`.

Attacked, on real processes: a cluster that c8219df wrote starts with all its data after a clean stop, after a kill, and in the middle of a roll call. That build then refuses the folders. With one node upgraded, all answer errors until the rest are.

## Cost

An [upgrade](../../docs/operation.md) from c8219df stops every node, and cannot be undone.
