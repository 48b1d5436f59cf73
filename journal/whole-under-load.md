# Whole under load

Among 150 busy nodes, `safe-to-stop` refused a rack for the whole minute that it was given, and the cluster was never seen whole. Some disk had always just been late for a write.
Both wanted a moment at which no disk is marked as behind, and so did the splitting of partitions.

| Option | |
|---|---|
| Wait longer for such a moment | Its chance falls exponentially with the number of disks. |
| Pass over marks that are younger than some seconds | "Whole" would then be said while a write from before the question has two copies. |
| **See each mark go** (`OpenMarks`) | Every write from before the question is then on all its members. A later mark is like one that comes just after the answer. |

The marks get 4 s, where `status` gave them one. All else is judged as before, and `safe-to-stop` reads the nodes' reports and tries their disks after that wait. A split or a rebuild of the registry starts the watch again.
The review of commit 13063706 tried this rule with three of 12 nodes stalling: 23 of 34 checks passed without it, and 28 of 28 with it.

The scenes in `late_disks.rs` have two disks fall behind in turn, each before the other has caught up. Without the rule, all three fail.

**It costs** `status` up to 3 s more while a disk stays behind, and `safe-to-stop` one more read of etcd.
**What is left:** the gauge `cairn_troubles` still shows each moment's marks, so on a cluster that always has one, `CairnNotWhole` fires after six hours.
