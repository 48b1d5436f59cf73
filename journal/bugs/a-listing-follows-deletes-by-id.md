# Listings fail or hang while versions are deleted by id

Kind: hang. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** With no fault, 25 of 27 listings of a bucket with 30,000 markers got 503 while one key lost its versions, newest first. While a folder's markers were purged, a listing took as long as the purge, about 30 s.

**Cause.** A name that lies beneath a new tombstone needs a second look. The listing took that by walking all the rest of its page again, and so met further new tombstones. It gave up after eight looks at one name, and followed a deleter from name to name without end.

**Fix.** A listing keeps what it is sure of, and looks again only at the other names (`cluster/src/coordinator/versions/list_current.rs`). [Why so](../second-looks-in-a-listing.md).

**Where else it was sought.** A get already looks at one name, and now shares the code. Listings of versions and of uploads take no second look.

**Test.** `a_name_that_keeps_losing_its_newest_version_fails_no_long_listing` and `a_listing_does_not_wait_for_the_end_of_a_purge` fail without the fix. `a_folder_is_listed_once_though_its_first_name_goes_before_the_second_look` guards its new path.

**Cost.** A page with no recent delete by id makes the same calls. One with up to 16 such names makes three calls for each, in place of a second walk over all disks.
A page still fails where a get of one of its names would: if that loses its current version during each of eight looks at it alone.
