# Auditing settings, rights and expiry

The audit judged objects and versions. It never read a bucket's settings or ran a lifecycle rule, and its scenarios with revoked keys were not in the short form. So it passed 0.2.0, in which nodes that were cut off together went on under an old mode, right or rule.

`audit/switches.py` changes five things once each, and never back: it enables versioning, makes a bucket private, revokes a key, withdraws a right and removes a rule. Meanwhile clients read each setting, and try to use its old state.
A sixth bucket keeps its rule for old versions. All their keys lie on the same three of seven nodes. In four rounds those three are cut off together, one returns without the registry, one is paused, and all lose power.

| Choice | Why |
|---|---|
| Changes that go one way | The first answer that acknowledges or shows a change binds every later request. That takes no search, and a failed change that lands late confuses nothing. |
| No error counts against Cairn | Only the order of requests and an object's least age are judged, so a slow machine breaks no promise. What must happen in the end has the audit's usual four minutes. |
| A bucket is dropped if a request to prepare it fails | That request might land late, and put the old state back. |

On 0.2.0, with `/v1/status` in place of `/v1/keys`, it finds all five: puts with no version, reads of a private bucket, uses of the key and of the right, and 76 objects that expired under the removed rule. Each run also forges four lies, which the judge must catch.
It took 60 to 110 s on a machine with six times as much work as processors.

It leaves out restores, wrong clocks, Object Lock, prefixes, CORS rules and tags. Scenes have those.
