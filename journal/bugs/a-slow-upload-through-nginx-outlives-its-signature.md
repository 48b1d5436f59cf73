# Through nginx, an upload that outlasts its link gets 403

Kind: hang or crash. Status: open. Found by: a tester of the fixes for clients.

**How it showed.** An upload of 9 s began at once, with a link or form that lasted 5 s. It was refused after its last byte, and nothing was stored. By reading, a put or part that is signed in its headers and takes over 15 minutes gets `RequestTimeTooSkewed`.

**Cause.** nginx [buffers requests](a-tls-hang-up-is-not-seen.md), so the node sees the head only when the body is whole.

| Option | Verdict |
|---|---|
| Stream bodies again | An abandoned put then undoes a later write, which is worse: 2 of 4 did. |
| Have nginx say when the request began | Not built. Nodes trust no proxy, so anybody could revive an expired link with that header. |
| Have a node sign the head's arrival, through `auth_request` | Not built. It should work, but takes a new endpoint and one more request for each upload. |

**Elsewhere.** HAProxy streams bodies.

**Test.** `known_issue_an_upload_through_nginx_cannot_outlast_its_link`.
