# A table of key kinds

## The problem

An earlier study counted 56 lines in 22 files that tested a key's kind by hand. Twenty of them were one function, `is_object`, which stood for
six different questions. Versioning adds a kind that is like an object for some of those and not for others, and nothing would have pointed at any of them.
The sweep took every kind that it did not name for an upload. And a key of an unknown kind parsed as `None`, as a local key does. So a draining disk
reported that it had handed over everything, and a lost disk was formatted, with such a key on it.

## Options

| | For | Against |
|---|---|---|
| A struct of properties for each kind | No macro | Eight blocks of twelve fields; one cannot see at a glance which kinds have a property |
| A `match` for each property | No macro | The same, turned round |
| **A grid, from which a macro makes one function for each row** | One screen. A new kind fails to compile in every row. Call sites change by one word | A macro of 20 lines |

Only the grid was built. What is not a yes or a no (the length of the tail, the scraps, the description, what the sweep does) is a `match` with no default arm.
Where a mechanism asks for its own kind, such as a reservation for a claim, it still says so, through `Kind::is_kind_of`.

## Keys of an unknown kind

Such a key's partition cannot be worked out, as the length of its tail is unknown. So it cannot be copied. I considered refusing the disk when it opens, but that takes
a lookup for each bucket before the disk serves. The digests see every key anyway. So a disk that has one serves as before, but never reports a partition as handed over, and a lost
disk that has one is never formatted. Both log what to do. The feature level should keep this from ever happening; this is the second line.

## Checks

The trace hashes of `cluster` seeds 1 to 300 are the same before and after. The two scenes in `unknown_kinds.rs` fail when `is_unknown` always says no.
The simulator's oracles keep their own lists of kinds on purpose: they must not take the product's word for what is data.
