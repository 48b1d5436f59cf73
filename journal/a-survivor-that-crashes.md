# A survivor that crashes

## The problem

Two outside checks kill three of six nodes, wait until those are given up, and note which keys can be read. They then kill and restart a fourth node, and demand the same keys. They passed until
[one copy became readable](one-copy-stays-readable.md). The keys that they note now include those whose last member is on the fourth node, and after its crash those give errors. No key that could be read before that change has become unreadable.

[An earlier proof](attacking-lone-reads.md#a-survivor-that-crashes) has the survivor crash within a second of a put. Here the other two have been silent for long, and the survivor has reported many times since. I first thought that this left a way out. It does not.

## Why it cannot serve

A and B have been given up. At time *t*, C holds the settled value *u*, and has reported all its flushes. Then nobody reaches the registry for a moment.

1. C loses power at *t*, and starts again.
2. A and B were only cut off, and return at *t*. All three members take a put of *v*. It is acknowledged, as promise S demands of nodes that are well while the registry is down. A and B die. C's machine is restored to an image from *t*, without its memory, and starts.

The registry, C's disk and C's `state_dir` are the same in both runs, and no other node took part in the put. To serve *u* in the first is therefore to serve it in the second, while A and B still have *v*. That breaks P2 and P6.

`a_survivor_that_crashes_long_after_the_others_were_given_up_may_have_been_restored` stages both runs. It checks that the put is acknowledged, that the map and the flush counts do not show it, and that both runs give errors until a peer is back.

## What would have to be given up

| Option | Why not |
|---|---|
| Serve all the same | One restore from an image, with no memory, would give a stale read. |
| Acknowledge nothing in a partition with two members given up, until the registry has recorded that one is back | It rules out the second run by breaking S. It also needs a record that C has flushed and raised its stamp since, which is a clean stop for each partition. That is a new mechanism, only to spare the innocent run. |
| Serve with `--never-restored` | The second run is then ruled out by the operator's word, and the notes of flushes show a lost flush. It is possible, and was [built later](bugs/a-crashed-survivor-that-is-never-restored.md). The checks use the default. |

The remedies stay: bring back either peer, or `declare-lost` both.
