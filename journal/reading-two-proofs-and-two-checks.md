# Reading two proofs and two changed checks

A model that wrote none of them read these. A proof holds only if no design could avoid all of the harm that its entry describes, and its test shows that case.

## A false word to `accept-time`

[The proof](only-an-operator-moves-the-time.md#what-is-left) **holds for an operator's false word, and not for `cairn dev`.**

- A pause of all machines and clients before a put, and an outage after it, leave the same clocks and bytes. The word is the same too, so a design that obeys it when it is true obeys it when it is false.
- The one way out is to offer no such word. That is safe, but no lock or expiry from before an outage would ever be on time again. So this is as strong as the argument for a false `trust-registry`, and no stronger.
- Unlike the earlier proofs, the operator now says something untrue, and has a true and safe thing to say instead.
- The test has no pause, since one that stops everything changes nothing in the simulator. It is both runs at once, as the proof says.
- `cairn dev` gives the word itself, at each start, and also accepts clocks that are *ahead*. No operator has said anything, and it could ask, or withhold the leap. That part is a choice, has no test, and is not fixed.

## A copy that outlasts its sender

[The proof](bugs/a-slow-copy-uncovers-an-expired-key.md#what-is-left) **does not hold** for the entry. It is right that a plain put to another store cannot be recalled, and that `If-None-Match: *` passes over a marker. But:

1. It assumes that a copy keeps its ETag. An upload of one part can be aborted by the next sender, and then never completes. The price is another ETag, which the metadata could make up for.
2. It assumes that the second site speaks only S3. Where that is Cairn, the usual case, it could refuse a copy that is older than a marker. The entry covers that case too.
3. The entry's harm is a key that *stays* until somebody deletes it, and the proof admits that this is a choice.
4. The test adds the late copy to the second site directly, and looks at once. No design could pass it, not even those above, so it shows the bug and nothing about its necessity.

It stays among the issues that are not fixed yet.

## The changed checks

| Commit | Verdict | Why | Run |
|---|---|---|---|
| d7f4f850, the store's oracle | Right, and as strict | It gains one excuse: a lasting fault that really hit a batch of the opening. Earlier processes' batches are still dropped, as each opening follows a start. A number that is used twice, and a batch with its echo, now excuse less. | Its seed passes. No bug was planted. |
| 3f4fa44b, the page cache | Right, and as strict | It asks the same of the same page, with a call that fetches nothing. | It passes on ext4, and fails there if the pages are not dropped. On tmpfs it checks nothing and says so, as before. |
