# `status` shows a disk that refuses puts as 73% used

Kind: wrong answer. Status: fixed. Found by: the independent check of the promises.

**How it showed.** Disks full of 4 KiB objects with keys of 200 bytes refused puts, while `status` and `disks` showed them as 73% used. Full of tombstones, they showed 27%.

**Cause.** They showed the bytes of live objects. Admission also counts the index, and what uploads and readers hold.

**Fix.** They, and the console, show what admission counts.

**Test.** `status_counts_the_index_as_used_as_admission_does` in `crates/cairn/tests/operation/inspection.rs`.

**Cost.** None. The metric `disk_live_bytes` still has the old number.
