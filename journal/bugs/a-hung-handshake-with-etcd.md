# Nodes that use TLS never reach etcd again after its hung machine is reset

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** etcd hung for 20 s, and its machine was reset. Ten minutes later every node still said "no answer in time", and with one node away all requests failed.

**Cause.** The hung machine's kernel accepted a connection, and took its ClientHello. `connect_timeout` covers only TCP, so the member's one channel waited for ever.

**Fix.** The handshake has the same limit of 3 s, and the socket has TCP's keepalive.

**Elsewhere.** The requests for `/metrics` have one limit around all their steps, and the handshakes between nodes have theirs.

**Test.** `a_member_is_dialled_again_if_it_never_ends_the_handshake_of_tls`.

**Cost.** One empty packet in 10 s on an idle connection.
