# On an overloaded machine, a flood of unread downloads can take a node slightly over its memory for clients

Kind: hang or crash. Status: open.

**How it showed.** `an_attacked_node_grows_by_less_than_its_default_memory_for_clients` failed once, with about four runnable threads for each core: 2,000 downloads that were never read made the node grow by 1,048 MiB, where 1,024 are allowed.
In some 250 repeats of that attack, also with nodes paused or starved, the most was about 810 MiB.

**Cause.** Not found. With the allocator set to keep nothing, the peak is still up to 750 MiB, of which 600 are charged. What it keeps for four seconds after a wave of evictions may be the rest.

**Tried.** None of these lowered the peaks, so none was kept.

- Giving memory back 20 ms after each eviction. It saved 70 MiB in the same attack with uploads, and nothing here.
- Charging 4 MiB for a long get, and not 3.
- Counting gets that are still being opened towards the shortage.

Six such attacks at once on one drive also make the node shed load. The honest client's 8 MiB put then gets `SlowDown` in up to a third of the runs, as the stalled downloads count as long bodies in progress.

**Test.** The test above, which is unchanged. None is expected to fail, as no way is known to bring this about.
