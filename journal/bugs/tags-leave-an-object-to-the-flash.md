# A change of tags leaves the whole object to the flash

Kind: damage costs too much. Status: open. Found by: [a second reader](../reading-the-checks-of-the-flash-log.md), by reading. It has no test yet.

A change of tags, retention or hold links the object's bytes, and writes its metadata as a chunk of the log. If flash is lost once a checkpoint has the new entry, and before that chunk has moved,
the entry is written off as a lost object, which keeps none of its chunks. With the flash of all three members gone, an old object is destroyed although its bytes were on three platters.

The promises count that as the loss of three disks, and now say so. To keep the chunks that are on the platter would let an operator save the bytes.
