# Reading the late changes

An independent check of changes that only their authors had seen. It was done **by reading alone**: nothing was built or run. It found no loss, wrong answer or outage.

## Code

| Change | Verdict |
|---|---|
| Typed notes | Nine kinds have an old form. Each is read field for field as d2576b7 wrote it, and the stamp and the vow as 13e223f did. Each later note outranks its converted tombstone: a vow of the same epoch does so as it has begun a block. The catalog's enums grew only at their ends |
| A crash or a lost leaf while converting | Each note changes form in one record of the same version, and both forms are read. A conversion that is cut short or skipped changes no answer |
| Claims, vetoes and `Birth` | Old heads are read as before, and vetoes have the same keys. Attributes with no extension have the old bytes |
| `with_one_flush` | Nothing is awaited between the plug and the unplug, so cancelling cannot leave a plug in. A panic aborts a release build. The write is answered only when the vow is durable. If the vow's leaf is not in memory, there may still be two flushes |
| `link_as_it_is` | It goes through the index's one path for updates, and keeps the mark of damage. A loss relinks only a copy of the same write, size and attributes |
| The cap on kept settings | It is checked as the change is applied, so it cannot be raced. Settings that are recalled from disks pass it by, as they must, and a smaller disk may still join |
| The fence for `never-restored false` | It is the fence that a rise of the feature level uses |
| A hand-over that ends at a rebuild | The rebuild is looked at before each step of the pass, and the next attempt examines the disk again. The narrowing of skips was read but not worked through |
| Reviving a bucket on one other member's copy | It only keeps more. It costs two things: a member that does not answer holds up the sweep of a removed bucket with stale objects, and two members with different leftovers of one key bring the bucket back, in doubt |

## Tests

| Change | Verdict |
|---|---|
| The test of format 8 is gone | So is the format, and a test now demands its refusal |
| The test of a short report is gone | d2576b7 never wrote one. Formats 1 and 2 are tested on fixed bytes |
| `dev_from` keeps uploads for 20 years | As strict. The old test would have failed as its archive aged |
| A refused start relaunches | As strict. A start could not be refused so before, and a lost identity is counted as it was |
| `old_formats` counts each setting | As strict: exactly 44 kinds of change |
| The store's old seeds run without notes | They keep their operations, as the new ones are drawn last and taken out again |
| `truth`, `marks` and `last_copy` compare `Birth`s | Each comparison means what it did |
| The forged map in `operation/etcd.rs` | Stricter: the forgery is decoded and checked |
| A sweep while a member hangs | Reversed on purpose: it now demands that the value is kept, and swept once the member answers |
| `.ci/run` and `cargo xtask test` | Every unit, integration and doc test still runs, on 24 seeds where it did. On 32 cores there are 96,000 `store` seeds against 95,813, and 43,520 `cluster` seeds against 43,307 |

`cairn-sim` has `autotests = false`, so a new file in its `tests/` runs only once `Cargo.toml` names it. All present ones are named.
The fresh seeds run at idle priority, but their limit of 600 s for a run is wall time, so a machine that stays saturated could report a false hang.
