# The packaged build, and what a request costs on 24 nodes

**The problem.** Commit 13063706 served 14% fewer `thumbnails` for a core than the first version, and on 24 nodes an operation costs three times what it does on three.
The aim was 1.5 times as many for a core on 24 nodes.

## Each change by itself

A quiet 32-core virtual machine had 24 nodes of two disk files on 16 cores, and `cairn bench --clients 128` on the other 16, for 4 s on a fresh cluster each time.
One build was switched by settings, and the rows took turns in three rounds. No request failed and no answer was wrong. Each row has the changes above it too.

| `thumbnails` | For a core-second, each round | Over the row above |
|---|---|--:|
| 13063706 | 1,085, 1,114, 1,090 | |
| 4390e18b, where this began | 1,185, 1,224, 1,109 | 1.09, 1.10, 1.02 |
| Code and heap in huge pages | 1,196, 1,244, 1,175 | 1.01, 1.02, 1.06 |
| A delete with one flush | 1,189, 1,237, 1,170 | 0.99, 0.99, 1.00 |
| The caller writes to a quiet connection | 1,193, 1,300, 1,267 | 1.00, 1.05, 1.08 |
| A shelf of freed blocks for each thread | 1,246, 1,379, 1,304 | 1.04, 1.06, 1.03 |

The switches are in ed58810d.
