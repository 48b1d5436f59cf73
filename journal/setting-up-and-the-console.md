# Setting up, and a console that tells the truth

An earlier study tried Cairn as an operator would. Its findings were small, but each misled: a command that said yes and did nothing, or a green page over a cluster that refused puts. These are the choices made in mending them.

**`setup --set` on a cluster that exists.** Refusing would have been honest, but leaves 150 files to edit by hand. Writing the files afresh would lose those edits. It now changes just the named settings, with `toml_edit`, so comments stay; every file is checked before any is written.
It will not change `name`, `state_dir` or `registry.prefix`. The cost: a `--set` that is repeated from an old command line now undoes a later edit of that setting. It lists the nodes that it changed.

**Each machine's own files.** `machines/NAME/` has copies of what one node needs. Links would arrive dangling after `rsync -a`, and a list of files suits only `rsync`. Copies go stale if `nodes/` is edited, until `setup` is run again. Every machine still has the admin token and the cluster's secret, as its node needs both.

**Certificates.** A node reads the two files every 2 s. SIGHUP would have needed a hook in each tool that renews them, and `inotify` misses a swapped link to a folder. The certificates for etcd are still read once.

**`wait --timeout`** has no default, as a rebuild takes hours and scripts rely on waiting for it. A timer ends the process, so that a call to a paused node cannot outlast the limit.

**Red and amber.** The node decides, so `status` and the page agree: it counts the partitions that have no quorum of voting disks that answer, and those with no quorum that has room. Counting refused requests was the other way, but an idle cluster would then look well.
A disk counts as full with under 64 MiB or 5% free, whichever is less, so a larger put can fail before the page is red. The amber warning comes at 90%, since 85% is ordinary.

**A paused node.** The status waits for other nodes, so its own time limit must be long. The page asks `/health/ready` beside it, every 2 s with a limit of 4 s, and so warns within 6 s.

**Replacing a file.** The page asks whether the name exists before it sends a byte, and sends a new name with `If-None-Match`, so that a race replaces nothing either. That makes a console's upload a conditional write.

Not built: the page lists no name whose newest version is a delete marker, so it cannot undo a delete.
