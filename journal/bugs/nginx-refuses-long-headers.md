# nginx refuses puts with long tags or much metadata

Found by a tester of clients. **Fixed.**

**How it showed.** Ten tags of 100 Chinese characters, or 600 entries of metadata, got nginx's own 400.

**Cause.** By default nginx takes no line of over 8 KiB.

**Fix.** `deploy/nginx.conf` allows as long a head as Cairn does. nginx always refuses a key with a zero byte, which the file now says.

**Test.** `test_the_longest_tags_get_through`, through both balancers.
