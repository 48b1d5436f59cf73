# A long run of delete markers makes a prefix unlistable

Kind: error. Status: open. Found by: a tester of SDKs.

**How it showed.** One page took the nodes 1.0 s of processor time with 100,000 markers in its way, and 9.3 s with 900,000, on a busy machine. pyarrow gives up after 3 s of silence, and so failed at every try from 400,000 on.

**Cause.** A page ends only when it is full, or its range is over.

**What a fix must do.** None was built. S3 may end a page early, even an empty one, and give a token. Three things stand in the way:

- A marker within a common prefix means that the prefix has been listed. A page that stops in a folder of markers needs a token of a new form, which a node of 0.2.0 would refuse, and which ListObjects of version 1 cannot carry.
- The token would name a deleted key, which readers of a public bucket may not learn. It would have to be encrypted.
- A client that asks for one key to learn whether a folder exists may take an empty page for "no". That would trade an error for a wrong answer, so real clients must be tried first.

**Test.** `known_issue_a_page_of_one_key_reads_all_the_markers_before_it`.
