# Through nginx, an upload that outlasts its link gets 403

Kind: hang or crash. Status: fixed. Found by: a tester of the fixes for clients.

**How it showed.** An upload of 9 s began at once, with a link or form that lasted 5 s. It was refused after its last byte, and nothing was stored. By reading, a put or part that is signed in its headers and takes over 15 minutes gets `RequestTimeTooSkewed`.

**Cause.** nginx [buffers requests](a-tls-hang-up-is-not-seen.md), so the node sees the head only when the body is whole.

**Fix.** Our nginx file sends `X-Forwarded-Age`, and a node judges an upload's signature, link or form by when it began (`s3/src/guard/age.rs`). It believes that header only from the addresses in `s3.buffering_proxies`, which is one more step in setting nginx up.

**Why it takes a setting.** In one run nginx has held an upload since before its link expired. In the other, the link's holder sends the node the same bytes afterwards. Only the sender's address differs.

| Not built | Why |
|---|---|
| Stream bodies again | An abandoned put then undoes a later write, which is worse: 2 of 4 did. |
| Have a node sign the head's arrival, through `auth_request` | A holder who reaches a node could fetch that signature too, and use the link again and again after its time. |

**Elsewhere.** HAProxy streams bodies. A get or a copy is still judged when it reaches the node, or a slow body could put it off. An upload does not outlast its temporary credentials, with nginx or without.

**Test.** `an_upload_through_nginx_may_outlast_its_link`, which also tries a form, a get and a forged header. No test waits the 15 minutes of a signed header, which is judged by the same time.

**Cost.** A look through that list for each request; not timed.
