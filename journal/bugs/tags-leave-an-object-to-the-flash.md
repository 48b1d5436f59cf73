# A change of tags leaves the whole object to the flash

Kind: damage costs too much. Status: open. Found by: [a second reader](../reading-the-checks-of-the-flash-log.md), by reading, and then staged.

A change of tags, retention or hold links the object's bytes, and writes its metadata as a chunk of the log. If flash is lost once a checkpoint has the new entry, and before that chunk has moved,
the entry is written off as a lost object, which keeps none of its chunks. With the flash of all three members gone, an old object is destroyed although its bytes were on three platters.

The promises count that as the loss of three disks, and now say so.

| Option | Why it was not built |
|---|---|
| Keep the chunks that are on the platter | The last of them ends in the metadata from before. Mending would take that for the new, and so bring back old tags. |
| Write such metadata to the platter, as a piece | Each change would cost a seek, and each object that was changed an entry in the table of pieces, which is in memory. |
| Keep it in the index until its chunk has moved | It should work for short metadata. The move and the write-off would both have to rewrite entries in new ways. |

**Test.** `known_issue_a_change_of_tags_leaves_an_old_object_to_the_flash`
