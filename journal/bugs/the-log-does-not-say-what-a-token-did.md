# The access log does not say what an admin token did

Kind: errors. Status: fixed. Found by: earlier work on the audit trail, and a trial of erasing a user.

**How it showed.** Every command was logged as `Admin /v1/commands`. `erase-folder` left lines of `Admin /v1/encryption` with no bucket, folder or version. A download from the console named no token, and no version unless an old one was asked for.

**Cause.** The line was made from the request's address alone, and these requests say what they mean in their bodies.

**Fix.** A handler puts its *deeds* in its answer, and the guard writes a line for each. A console's link carries the name of its token, under its signature.

**Where else it was sought.** In every route of the admin port. `settle-disputes`, the commands for targets and keys, and the console's puts and deletes now name what they act on.
`put-back`, `adopt-settings` and `restore-settings` still have only their paths, and `purge-bucket` names its bucket and not each object.

Two smaller faults were mended with it. A read-only token was refused `disputes`, which shares a path with `settle-disputes`: the listing now adds `?look`, which earlier releases ignore, and under which no verdict is taken.
And `cairn compare` called the markers that a probe of a second site had left "misplaced": it passes over them.

**Test.** `traffic.py`, `console_restore.py` and `second_site.py` in `crates/cairn/tests/s3/`.

**Cost.** None for S3's requests.
