# What the fixes cost together

Commit 13e223f against bd6f8aa, which has [nearly all of the fixes](bugs/README.md), in turns on one virtual machine of 32 cores. Each had five runs of

    cargo xtask compare --runs 1 --dev "--disk-size 8GiB" --bench "--clients 128 --warmup 2s --duration 10s"

| Medians, and ranges | ops/s | Per core-second |
|---|--:|--:|
| `thumbnails`, 13e223f | 34,385 (18,628 to 39,944) | 3,264 |
| `thumbnails`, bd6f8aa | 31,944 (25,067 to 39,954) | 3,209 |
| `archive`, 13e223f | 6,682 (4,576 to 8,396) | 835 |
| `archive`, bd6f8aa | 7,907 (4,940 to 9,304) | 867 |

No request failed, and no answer was wrong. **No cost shows, but one of 20% could hide here:** the host was shared, and the runs of one build differ by a factor of two.
The machine was also slower than that of the README's figures, so the two cannot be compared.

These workloads change no tags and make no conditional writes. Those, and each part of an upload, now take more round trips, which were counted and not timed. Each bug's file says what its fix cost.
The largest cost is not in speed: after a power cut that [takes the registry too](bugs/a-restored-registry-is-believed.md), nothing is served until every node is back or an operator acts.

## Again, at 88f7cec

The same command, three runs each, taking turns with 13e223f. In operations a second:

| | 13e223f | 88f7cec |
|---|--:|--:|
| `thumbnails` | 39,301 (33,787 to 41,298) | 36,640 (32,782 to 40,368) |
| `archive` | 8,673 (7,708 to 8,716) | 9,252 (8,787 to 10,003) |

The ranges are wide, but the new build was slower on `thumbnails` in every pair, by 2 to 7%. In two runs its slowest large put took 1.6 and 2.0 s, against 0.3 s; that was not looked into.

## Again, at 3e41c3dc

The same command, three runs each, taking turns with 13e223f. In operations a second:

| | 13e223f | 3e41c3dc |
|---|--:|--:|
| `thumbnails` | 46,669 (45,496 to 50,276) | 44,133 (43,907 to 45,585) |
| `archive` | 8,995 (8,706 to 14,048) | 9,103 (8,805 to 9,734) |

No request failed, and no answer was wrong. The new build was slower on `thumbnails` in every pair, by 3 to 9%.
On `archive` it was 1% faster in two pairs and 31% slower in the first, where 13e223f ran far above its other runs; that was not looked into. The slowest large puts were not recorded this time.
