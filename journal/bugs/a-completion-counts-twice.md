# A completion counts twice against the quota

Kind: errors. Status: open. Found by: a tester of rights.

**How it showed.** After an upload in parts, a bucket at 60% of its quota answered `403 QuotaExceeded` for about 2 s. With the `hdd` profile that followed 6 of 20 uploads, and none of 10 plain puts.

**Cause.** For a moment both the object and its parts are counted. No fix was tried.

**Test.** None yet.
