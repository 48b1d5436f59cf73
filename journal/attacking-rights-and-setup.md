# Attacking the narrower rights, and setting up

An independent check of [prefixes and temporary credentials](narrower-rights.md) and of [`setup` and the console](setting-up-and-the-console.md), on real processes. `tests/s3/narrow_attacks.py` keeps the attempts.

## What held

- Nothing led out of a prefix: 13 spellings of a name, in paths and in the sources of copies; another name's version or upload id; markers of listings; a form's file name; swapped, empty or doubled tokens in links of both versions; bodies held back past a narrowing or an expiry.
- Neither a prefix nor a session lifted a lock or set a lifecycle rule, and a policy without the lock actions set no lock.
- The AWS CLI and rclone worked with a prefix and with a session, and the JavaScript SDK's signer with a session.
- No secret was in 1,763 lines of the access log. Of 164 deletes that took effect though their sender hung up at once, all were logged. With the log's disk full, or its folder removed, 15,500 gets each succeeded.
- 61 variants of a hosts file and a node's file, as editors save them, were read rightly or refused with their cause.

## What did not

| Found | Mended by |
|---|---|
| Any key could make a policy with a pattern like `*aaa…ab`. One batch delete then held a node's thread for 2.9 s, and one get for 0.3 s. | A name of over 1,024 bytes is refused before it is matched, and 256 bytes of a policy may follow a `*`. |
| A stranger's token was decoded whole before its signature was checked. By reading, each byte could take 24 in memory. | Only its key's id is read until then. |
| With `Allow s3:*` and `Deny s3:GetObject`, `?versionId=null` got the object. So it went with deletes and listings. | A `Deny` covers the action's form for versions. IAM keeps them apart, but nobody means that. |
| Lines lost to a full disk were not counted. | They are, and a torn one is ended before the next. |
| `setup` warned of missing zones. Adding them to the list, as it advised, changed nothing, and it did not say why. | It names the file to edit. |
| A node added without the earlier `--tls` or `--set s3.region` lacked them in silence, and `cluster.json` took its region. | It is refused. A warning would come after its file was written. |
| `--set secret_file=missing` succeeded; `--set admin_token_file=missing` failed after changing every file. `{name}` stayed as it was in `--set`. | The first two are refused before any change, and `{name}` is replaced. |
| `/v1/safe-to-stop` gave 503 for a wrong or missing node. | 400. |
| The console could make no bucket, as `create-bucket` demanded a grouping depth. | It has a default. |

The worst batch found now takes 0.3 s, about what 1,000 real deletes take, but in one piece. A matcher that takes linear time would end that, but `?` makes one more than a few lines. [It is now cut into slices](a-batch-shares-its-thread.md).

## Left as it is

- A policy needs fewer actions than at Amazon in three places: a copy keeps its source's tags, a get shows the object's lock, and a conditional put tells whether its condition held.
- A log file that is deleted is made again only at the next hour.

## Tests

- `extras.py` expects `InvalidToken` where it expected 501. It is as strict: one exact answer, and the object unchanged.
- `intruders.py` had come to accept 404 from `/v1/link`, which a missing route gives too. It now puts the object, demands 200, and sees that no request without the token changed it.
- The table of operations that the intruders and the fuzzer go through lacked the three on lifecycle rules. They were added.
- The run of `s3s-e2e` still expected `AssumeRole` to fail. All 18 cases must now pass.
- Of the 39 independent cases on rights and strangers, 38 pass. `node-identity` fails, as on a build from before these features: it searches `status` for the word "lost", and finds the advice "declare it lost". A copy that passes over just that phrase passes.
