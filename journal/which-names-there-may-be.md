# Which names there may be

**The problem.** Three scripts showed that [names were checked in some places only](bugs/names-are-checked-in-some-places.md). The manual allows any 1 to 1,024 bytes of UTF-8, but stored keys end a name with a zero.
Only the chosen design was built. The others were ruled out by argument, so they have no numbers.

| Option | Why not |
|---|---|
| Refuse every new key with a zero byte | It is the simplest rule. But such keys work without versioning, are promised and tested, and an export that has one could not be put back. It does nothing for those that are stored. |
| Give such keys versions as they are | The first guess was that the versions of `a\0b` would mix with those of `a`. They would not, as an inverted position begins with 255, which UTF-8 never has. But they would all come before them, and disks merge null versions and the others by name. [It was built later](bugs/names-are-checked-in-some-places.md#delete-markers). |
| Escape the zero in a version's key | To sort after every position, a zero must become nine bytes. Long keys would no longer fit, and each reader of a name, for its partition or its common prefix, would have to copy it. It is also a new format. |
| Expire such an object by a `null` marker | That destroys bytes which versioning promises to keep. Deleting late is always allowed. |
| **Refuse just what cannot work, in one function** | Chosen. |

An upload's id begins with its date, and so with two zeros. Only a name that ends with a zero, or has two in a row, can therefore sort among the uploads of a shorter one. All others needed only a better place to resume from.

## Keys that XML cannot carry

XML 1.0 has no way to write most control characters, or U+FFFF. To refuse such keys would strand those that are stored. To write a substitute could name another key, which a client might then act on.
So an answer that only repeats its request's key leaves it out. A listing cannot do that, and still writes references unless it is asked for `encoding-type=url`.
