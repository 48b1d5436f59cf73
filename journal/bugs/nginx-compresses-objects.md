# Our nginx file inherits `gzip on`, and true conditions get 412

Kind: wrong answer. Status: fixed. Found by: a tester of clients.

**How it showed.** Under Debian's main file, a page came compressed and with a weak ETag. `If-Match` with that ETag got 412.

**Cause.** `deploy/nginx.conf` did not turn `gzip` off, and the tests' own main file never turned it on.

**Fix.** It turns it off.

**Elsewhere.** So too `charset` and `ssi`, which change a page's type and bytes. `deploy/haproxy.cfg` is a whole file, and inherits nothing.

**Test.** `test_a_page_comes_as_it_was_stored` in `front_doors.py`. The tests' main file now turns all three on.

**Cost.** Pages are sent at their stored size.
