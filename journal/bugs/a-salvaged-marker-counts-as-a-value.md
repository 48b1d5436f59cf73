# The oracle takes a salvaged delete marker for a value

Kind: the checks. Status: fixed. Found by: `cluster` seed 362113656179798, one of 17,686.

With versioning suspended, a delete failed and left its marker on one disk. A later put failed too, and lost both copies to a restore and to rot. The marker was then the value before the loss, and was set aside.
A `possibly-stale` get rightly found nothing. The oracle demanded a value, as two members listed an intact entry. It now leaves out markers, as it did tombstones.
