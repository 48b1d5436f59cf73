# Disks seem full for some seconds after a node is killed

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** In one run on hard disks, disks at 77% showed 95% after a kill, and a whole cluster refused writes and a delete.

**Cause.** It is not known. A disk that has just opened [counts shared chunks in full](a-completed-upload-is-counted-thrice.md), which may be it.

**Fix.** None was tried.

**Test.** None, as it has not been repeated.
