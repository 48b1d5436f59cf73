# Names that collide in a hash stall gets in every bucket

Kind: security. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Beside 40,000 one-byte objects whose names share one hash, gets in another bucket took up to 14 s during a scrub.

## Cause

The store's reverse index kept clients' keys in an `FxHashMap`, which has no seed. Filling it was quadratic, under the store's lock.

## Fix

Every hash table whose keys a client can choose now uses the standard library's keyed hash: the reverse index, the open readers, the memtable
(which had a seeded but weaker one), the cache's shards and a round's surplus. The last two are keyed by an unseeded XXH3 of the name, whose bits can be searched for.
None is iterated in the order of its hash, so a seed still decides a simulation.

The other uses of an unseeded hash were read, and left: fixed arrays of slots and the Bloom filters, where a collision costs a constant amount.

## Test

`clients_cannot_know_which_keys_collide`, beside each of the four tables that had no seed.

## Cost

By reasoning, some tens of nanoseconds for each look-up. Not measured.

Attacked: only read. Nothing was found.
