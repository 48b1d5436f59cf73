# Restoring from the console

**Problem.** The console said "Its versions are kept" of a delete, and then could not show the object. To undo an overwrite, an operator downloaded and uploaded it, which lost its metadata. This was decided by reasoning; nothing was timed.

| Option | |
|---|---|
| Remove the delete marker, or the newer versions | Moves no bytes. But it destroys history, and so needs a question. |
| CopyObject through the S3 port | The console has no access key. A copy also loses the ETag of an upload in parts, and needs the client's key for SSE-C. |
| **Write the stored bytes again, as `put-back` does** | Chosen. That code already carries headers, tags, checksums, parts and ciphertext. |

It needs no question, as it destroys nothing: it acts only while versioning is enabled, and only over the version that the page showed as current. So a repeat, or a click after somebody else's put, does nothing.
The price is that the page waits while a large object is copied, with no progress shown. An object under SSE-C is refused in a bucket with a second site, as a put of it would be.

**Showing what is deleted.** A listing of versions has the deleted names, and the folders that hold nothing else. It reads up to 1,000 versions to fill a page of 100 names, and goes on after the last *name*, so that one long history
costs one short page. The plain listing of the same page tells which folders have no current object. So the view costs two listings, and is off until it is asked for.
