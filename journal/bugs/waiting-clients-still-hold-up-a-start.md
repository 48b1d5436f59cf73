# Waiting clients still hold up a start after a power cut

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** With 1,000 gets a second on four cores, real nodes were held up by 6 and 10 s, where 5 are allowed.

**Cause.** It is not known.

**Fix.** None was tried.

**Test.** None. It was seen only on real processes that are short of processors, whose times a test cannot assert.
