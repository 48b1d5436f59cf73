# Where a disk's log on flash lies, and who may give it up

The store can keep its log in extents on flash. This entry is about everything above it: files, settings, opening, and the operator.

## The problem

The prototype in the review of commit 13063706 had one file beside each disk's folder, and no recovery. A real node has twelve disks on one flash drive, and four things go wrong there that never did with a cache:

1. Device names change order at a boot, and disks are restored from images, so two platters can claim one log.
2. The flash is not mounted. The folder is then empty, on the system's disk, and looks just like a new drive. After a power cut or a bad `fstab` that happens on many nodes at once.
3. Tools and runbooks copy, check and move a stopped disk as one file.
4. A release before level 4 cannot open a disk that has an area.

## How a disk finds its file

| Option | Why not, or why |
|---|---|
| By the disk's path or its place in `disks` | Wrong after a change of names. |
| By the disk's label, in the name or by a scan | My first choice. It fails for an image: a restored platter has the same label, opens with no area, and takes over the file that has the real disk's last minute. |
| **By the area's random identity** | Only the superblock has it. Each takeover draws a new one, so no file that has held a log is ever written by anybody else. |

The store tells the device the identity (`name_flash`), and the device opens the file on its own threads at the first request. So each new attempt to open sees a drive that has been mounted since, a hang is timed by the same watchdog as the platter's, and offline tools need only the folder.
A missing file reads as zeros, and one that fails gives errors. That difference matters: only the first may ever be given up.

A takeover must not stop a serving store because the flash is full. So a thread first makes a *spare*, allocates it and tries a write, and the takeover only renames that. The cost of unique names is that a crash between the rename and the superblock leaves one file that nobody uses. Nothing deletes such files, as nothing can tell them from the log of a disk that is away.

## Who gives up a missing log

| Option | |
|---|---|
| The node, at once | Three unmounted drives would cost acknowledged writes that are all still there. |
| The node, if the map shows both peers up and not behind | After a power cut the map says just that of all three. It would need a new round of questions. |
| The node, if a marker shows that the drive is mounted | It spares the operator only a file that was deleted by hand. |
| **The operator** | The disk stays closed and untouched, and is tried again and again. |

The price is that a dead flash drive takes a node's disks out until somebody runs `give-up-flash`, and starts their rebuild, as a dead node would. Meanwhile a closed disk hands over through the overlay that serves drives which take no writes, so `accept-survivors` does not pass over its platter.
The disk then goes through the path of an old disk. The store's own word counts as a lost flush, since `state_dir` is likely to have been on the same drive.

The logs lie in a folder *within* the one that is set, and only the first formatting makes it. That is the marker against the system's disk, and needs no file or command.

## A clean stop empties the flash

That takes up to 10 s at each stop, and a takeover at each start. For that, a stopped disk is one file again: the runbooks of backups, restores and moved disks stand as they were, and the flash can be changed between stop and start. The emptied file becomes the spare, so its room stays taken.
The same two steps, leave and take over, serve for a new size and for a file that is deleted while it is open.

## In the simulator

A drive is its platter and its flash together, and an autopsy opens it as one that may lose its flash. So lost flash is a drive that went back, and the oracle has no new excuse.

## What went wrong

- **A hand-over hid the remedy.** While a closed disk handed over, its state said only that. `give-up-flash` finds disks by their state, so it found none, and a hand-over that needed that very disk never ended. Some 640 runs with flash missed it, and the hunt met it three times in half an hour. The state now has both. Commands that go by the words of a state stay brittle.
- **A full rebuild is slow in the scene.** With flash, on disks of 96 tiny extents that were 92% full, the last two to four partitions took 6 to 30 simulated seconds more than the rest, on four seeds. Every rebuild ended. The cause was not found, and that scene is too slow to be among the tests yet.
- **The test of 20,000 unflushed writes took from 38 to 164 s** on a busy machine. I took that for a hang. Recovery writes each batch that nothing confirms again, one flush at a time, as it does without flash.
