# Empty keys and keys with a zero byte break listings and expiry

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A batch delete of the empty key stored markers with no name, and 1,100 of them hid every real version from boto3's paginator. A listing of uploads from the key `a` skipped `a\0b`.
An object with a zero byte in its key was promised a date in `x-amz-expiration`, and never expired once versioning was enabled.

**Cause.** Only URLs kept the empty key out, and batches and the console do not put the key there. A zero ends the name in the stored key of an upload or a version, and only writes of versions knew that.

**Fix.** `cluster/src/key/name.rs` makes every key that has a client's name in it. `key::object` refuses the empty name, so a new caller is safe by default. Reads, listings and deletes by id use `key::stored`, which takes it.
A listing of versions goes on from a version of the empty key, if that has any. An upload is refused at its start if it could not be completed, or if its key would sort among those of a shorter name. A listing of uploads resumes after the last id that can exist, and not after all keys that begin alike.
No expiry is promised of an object that can get no marker. [Why so](../which-names-there-may-be.md).

**Where else it was sought.** The console's uploads and deletes, and `put-back`, pass the same check, and now answer 400 where they said 503. Keys that XML cannot carry are [another bug](ordinary-requests-are-refused.md).

**Test.** `an_odd_key_works_throughout_or_is_refused_at_once`, each of whose cases fails without the fix, and `what_was_stored_under_the_empty_name_can_be_read_listed_and_deleted`.

**Cost.** One comparison for each write, and no call. A key that ends with a zero byte, or has two in a row, can no longer be uploaded in parts. A stored empty key can be deleted only by its version id.

## Delete markers

That fix left an older object with a zero byte in its key with no way to get a marker, so it did not expire, and a plain delete got 400. A zero ends the name in a version's key, and the versions of `a\0b` would have been taken for those of `a`.

From feature level 3 on, such a key has versions like any other, in the same format. An inverted position begins with a byte that UTF-8 lacks, so a name's range can leave out the longer names.
They are still stored before it, and one cursor puts them in order for listings and expiry alike (`key/cursors.rs`). To allow only markers would have taken the same code and one more rule.

**Test.** `any_range_of_names_gives_just_their_versions_in_order`, `a_name_with_a_zero_byte_has_versions_of_its_own_from_level_3_on`, and cases in `ordinary.py` and `versioning.py` that used to demand the 400.

**Cost.** A scan of versions copies each name once or twice more, and searches it for a zero. A page that resumes within a name takes one more look in the index. It was not timed.
Versioned writes would fail after some 45,000 rebuilds of the registry, where positions would begin with a byte of UTF-8.

The first fix [made a listing of uploads skip some](an-old-zero-key-hides-uploads.md), and [left paging from the empty key broken](a-page-ends-on-the-empty-key.md). Both are mended.
