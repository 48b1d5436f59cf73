# Conditions in S3, and the operations that read and then write

**The problem.** A copy of an object onto itself read the object and then put it, and so undid any delete or put that was
acknowledged in between. A completion and an abort of one upload could both succeed. No check saw either: the simulator starts below
the S3 layer, and the tests with real clients sent one request at a time. `tests/s3/races.py` now starts two at once. Against the
previous release six of its seven tests fail, and two of those showed things that nobody had listed:

- A copy onto itself also undid a **change of tags**.
- Of two completions of one upload, one could get `503`, as the other removed the parts under it.

We did not manage to make a repeated completion undo a delete there. That test fails on the `503` first.

## What reads and then writes

| Operation | |
|---|---|
| A copy onto itself | Now conditional on the version that it read. |
| Completion and abort | Decided against each other in the cluster. The S3 layer only recognizes a repeat, by the upload's id in the object. It does so after `412` and `InvalidPart` too, as the first try may have caused either. |
| A copy to another key, or to a part | Writes nothing that it read. It is a get and a put, each linearizable. |
| Setting tags | Writes under the version that it read, so a late one harms nothing. But see [below](#tags). |
| A form | Is a put, and takes its conditions as fields. |
| A bucket's ACL and CORS rules | Each is one change of the map, which replaces the whole setting. |

## When a copy onto itself comes second

Its client set no condition, so it expects neither `412` nor `409`.

| Option | |
|---|---|
| Say that it succeeded, as if just before the other write | True only if that write was a plain one, which the copy cannot know. A conditional one would have had to see the copy's ETag. |
| Answer `SlowDown`, and let the SDK retry | SDKs stop after three to five tries, and six copies at once need up to six. |
| **Start again from the new version** | Chosen, up to 32 times. |

With another client putting the key as fast as it could, 100 of 100 copies of 10 KB succeeded, with no retry by the SDK.

## Tags

*Since replaced: [tags are now part of the object](bugs/a-failed-write-undoes-tags.md).*

A condition on the object cannot guard its tags, as they are a key of their own. These were weighed on paper.

| Option | |
|---|---|
| Read the tags again just before the commit | Makes the window smaller, and leaves it. |
| Carry late tags over after the commit | Readers see the old ones meanwhile, and for good if the node dies. |
| Keep the object's time, by which tags were already found again after a repair | S3 gives the copy a new `Last-Modified`, and caches rely on that. |
| **Give the tags an id, which the copy keeps** | Chosen. Tags that land on the old version, however late, are then the new one's too. |

The id also keeps a conditional put from being given its predecessor's tags when two clocks gave both the same millisecond.
It has 32 bits, which fit in what was padding; 64 would have made every vote 16 bytes larger in memory. A plain put's entry on
disk does not have it. Tags that were set on each of several copies are all kept until the object is replaced or deleted.

The outside audit then found that a put which had **failed** could turn up later, replace the object, and so take away tags that
had been acknowledged in between. Setting tags now begins as a conditional write does: failed puts are brought out or fenced off,
and the key's claim is settled. Only reading the claim was our first try, and a test showed it to be too little: one that a single
member had accepted was finished later. The price is a second flush, and that tags cannot be set while a member is away and the other
two cannot rule a failed put out.

## Can the tests fail?

With the conditional write replaced by a read and a plain write, the counter test failed at the count of 2, the mixed history
was rejected, Delta Lake's test failed, and so did the races of puts and of copies. With the id not kept, the test of tags failed.
