# The hops before a node, and what a client means by its host

A tester lost objects [behind two proxies](bugs/a-cut-copy-looks-whole-behind-two-proxies.md) and [through a host's name](bugs/a-host-names-a-bucket-with-no-domain.md). Both times a node had guessed at what it cannot see.
Only the chosen options were built. The others were judged by reasoning.

## A crash after the early 200

We had guessed that a request in HTTP/1.1 shows that chunks will reach the client.

| Option | Verdict |
|---|---|
| Have our nginx file pass on its client's version | It mends one more hop, and only with our file. |
| No early answer behind a proxy | A proxy need not show itself, and long copies would time out. |
| Begin with an open element | Arrow's `object_store` does not parse the body. Nor could an error follow. |
| **Declare a length, and fill it with spaces** | Every version of HTTP carries a length. |

obstore lost its object in 4 of the tester's 4 runs before, and in 0 of 3 after. Eleven clients read a filled result as a success, and a filled error as a failure. A client that never reads the body is still misled.

## A host outside the domain

`docs.example.com/photos/a` is the same request, signature and all, whichever bucket its sender means.

| Option | Verdict |
|---|---|
| Refuse all names until `s3.domain` is set | It is safe, and stops every cluster that is reached by name today. |
| Take the host's bucket if it exists | Whoever creates `files` captures the requests to `files.example.com`. |
| Refuse if the host's bucket exists | The same person shuts everybody out, and strangers can try out names. |
| Learn from earlier requests which hosts are the cluster's | Nodes would differ, and forget at a restart. |
| **Refuse if it is a bucket of the signer's** | No key can hinder another, or learn a name. [Some cases stay](bugs/a-host-names-a-bucket-with-no-domain.md#what-is-left). |

`s3.example.com` needs no exception, as `s3` is too short for a bucket's name.
