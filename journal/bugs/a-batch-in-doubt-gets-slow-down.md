# A batch of deletes gets `SlowDown` though some may take effect

Found by a tester of the core, by reading. **Fixed.**

**How it would show.** On a node that sheds load, the first entry's read times out, which is `SlowDown`. Another entry's commit times out, and may yet land. The batch gets `SlowDown`, which promises that it had no effect. This was not staged on a real cluster.

**Cause.** [A batch that fails whole](a-batch-that-fails-whole-gets-200.md) got the error of its first entry.

**Fix.** It gets `SlowDown` only if every entry did, and otherwise `ServiceUnavailable`.

**Test.** `a_batch_is_said_to_be_shed_only_if_every_entry_was`.

**Cost.** No call or disk access is added. It was not timed.
