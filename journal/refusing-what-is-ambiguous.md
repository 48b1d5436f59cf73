# Unsafe sectors and ambiguous settings

Earlier studies found three things that were accepted in silence. Their figures are those of the studies.

| What | What came of it |
|---|---|
| A loop device with sectors of 16 KiB | It refused the direct read that probes a file system, so it was served through the page cache, and each write rewrote its neighbours. |
| `Rack-1` beside `rack-1` | 26 of 200 keys had two copies in one rack, and `status` said "Whole". |
| `rebuild_after = "10M"` | Ten months. |

## Sectors

`disk/src/real/sectors.rs` asks the kernel for the logical and the physical size, and for the alignment of a partition or volume. For a file it asks about the device beneath, and about the file system's blocks: blocks of 1 KiB on sectors of 4 KiB share a sector between files.
Large blocks of a file system are no fault. NFS and ZFS report 128 KiB or more, and direct writes within a large block touch only their own sectors.

| Option | |
|---|---|
| Refuse to open such a device | A cluster that already runs on them would serve nothing after the upgrade, and could not be drained. A risk in a power cut would become a certain outage. Not built. |
| Refuse to format it, and warn in `status` if it has data | Built. |
| Pad every write to the device's sector | It changes the disk format for devices that are rare. Not built. |

On a loop device of 16 KiB sectors, a blank one was left all zeros with the reason in `status`, and one that commit d2576b7 had formatted served with a warning. Physical sectors and misalignment were tested only as a table, and on a copy of sysfs's layout.
Nothing is known, and nothing refused, where a file is on btrfs, ZFS, an overlay or a network file system: sysfs has no one device for those. A drive that lies about its sectors is believed.

## Zones

To fold the names would move partitions at the upgrade, and guess that the two are one place. So a new spelling is refused: by `setup`, and as a condition on the map when a node joins or changes its zone. So is a new name with a blank at either end.
It is no rule of the map, so old deltas replay as they did. Nor is it checked when the file is read, as that cannot tell a new name from one that the cluster has long had.
My first rule refused every name that resembled another. Then a rack with two nodes under the wrong spelling could never be mended, as the first to move still resembled the second. So a spelling that is in use is always allowed, and `status` warns while there are two.

## Durations and sizes

The crate `units` reads them for the configuration, `dev`, `bench` and `verify`. It wraps the same two libraries as before, and refuses:

| | Why |
|---|---|
| `10M` as a time | Months to the library, and minutes to many people. |
| `16G`, `512m` | Powers of 1,000 to the library, and of 1,024 to `dd`, systemd and Docker. |
| `100Mb` | Bytes to the library, and bits to a network engineer who sets `scrub_rate`. |
| `cache_size = 16` | Sixteen bytes. A bare number from 65,536 on, or 0, is still taken for bytes. |

None of these forms was in the manual. The cost is that a file which has one must be edited before the upgrade.

A node's file was also read in 26 forms in which editors and pages leave text. Twenty loaded and six were refused. Only a no-break space gave a message that hid its cause, so a syntax error now names the character if it is not ASCII.
