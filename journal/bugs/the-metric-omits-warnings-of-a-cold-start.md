# `cairn_warnings` omits the warnings about a power cut

Kind: errors. Status: fixed. Found by: a tester of healing and of the operator's tools.

**How it showed.** By reading. `status` warned that nothing would be served after a power cut, as after a restore of etcd, but the metric did not count that, so no alert fired.

**Cause.** That warning was added outside the function that `status` and the metric share.

**Fix.** It is added inside. A node counts a restored etcd, and its own drives.

**Where else it was sought.** `status` also adds warnings of room and of lost lifecycle rules, which the metric does not count, nor does it count a node that is away. The manual now says so.

**Test.** `without_the_word_status_names_what_a_cold_start_would_wait_for`.

**Cost.** None for requests.
