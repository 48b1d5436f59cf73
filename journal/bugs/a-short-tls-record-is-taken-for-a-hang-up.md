# Over TLS 1.3, a write gets 503 if its client pipelines

Kind: error. Status: fixed. Found by: a tester of the fixes for clients.

**How it showed.** A client sent a long request behind a write, and its last record so far had two bytes. The write got 503 though its client waited: 12 of 20 did, and none without pipelining.

**Cause.** In TLS 1.3 such a record looks just like an alert, and [the look for a hang-up](a-tls-hang-up-is-not-seen.md) took it for one without decrypting it.

**Fix.** If the last record may be an alert, the node decrypts all before it into a buffer, from which HTTP then reads (`ReadAhead`). The buffer is charged to the connection.
If over half of the memory for bodies is in use, it may be refused, and the write then still gets 503. To ignore the record could undo a later write.

**Where else it was sought.** The admin port has the same listener.

**Test.** `a_record_as_short_as_an_alert_is_no_hang_up`. `the_end_of_a_tls_session_is_a_hang_up` has a real alert in that place.

**Cost.** One more branch in each read; not timed. In this case alone, one copy of what lay in the socket.
