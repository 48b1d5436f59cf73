# Checking the proofs that some known issues cannot be fixed

An earlier study of d2576b7 held that eight known wrong answers cannot be fixed, and that two more, left by earlier builds, cannot be closed.
A model that wrote neither the proofs nor the tests read each proof against its test and its entry in [the bugs](bugs/README.md). Nothing was run.

Each proof gives two runs that look alike. Three questions were put to each:

1. Are the runs really the same for every machine in reach, clocks and timers included?
2. Is it the test's run, or only one like it?
3. Could Cairn give an error in both? That is the rule where two runs look alike, so a proof must show that an error breaks a promise, or that no request is left to fail.

**Nine proofs stand, one of them with an added step. The tenth, of the put into a removed bucket, covers only half of its tests. Both now pass, and a narrower form of that bug [was narrowed again](one-copy-in-a-removed-bucket.md).**

| Row | The run that looks the same | Why an error in both is no cure | Verdict |
|---|---|---|---|
| A node that joined after the backup | All machines lose power, and all return. A long cut explains any time on the clocks | No cluster would ever start by itself | Stands |
| The registry is turned back with its memory | The nodes lose power while etcd is paused, and one stays dead | Promise S: one node away | Stands |
| Nodes are turned back with their memory | They are paused while etcd restarts, and the others stay away | The same | Stands for a copied folder or machine. `etcdctl snapshot restore` lowers the Raft index, so that way of restoring can be told |
| Former members are turned back with their memory | The moment of the snapshot itself, with the registry away | Promise S: the registry away | Stands |
| A false `trust-registry` | A power cut, after which one node stays dead | The command would never work | Stands |
| A rebuild that is not told of a node | That node never joined | No rebuild would ever end | Stands |
| A put into a removed bucket (two tests) | The moment of the snapshot itself | Promise S | Stands for the acknowledgement, and [fails for the loss](#the-put-into-a-removed-bucket) |
| A hang-up that has not arrived | The client still waits, and another makes the later put | Any write may have been sent before the last one, so all would fail. A signature's date narrows that to a second plus the client's error, and does not close it | Stands. The history is linearizable |
| A late backup's upload | The upload was aborted on the disks that were lost | It is an error in both already | Stands |
| The date of an object that an earlier build deleted | The same object with a sound date | [See below](#the-date-that-was-never-kept) | Stands, with an addition |
| An earlier build's image after an acceptance | An image from before it | It is an error in both already | Stands |

The second and third rows are one in the study.

## The put into a removed bucket

The study shows that the put cannot be refused. But the tests ask for something else: that it is kept afterwards, by reviving the bucket. That can be done, and
[once was](bugs/an-old-disk-removes-a-recovered-bucket.md#what-is-left). So the proof needs a second step. This one was tried:

Let the put come before the removal instead, and be deleted while the disks that hold it are away (the first test), or let two of them be restored to before that delete (the second).
The two sides do not hear each other in between, so each disk holds the same bytes as in the test's run. Here the removal was right, and acknowledged.
When the disks return, no request is waiting that could be given an error. Cairn can only drop the object or bring the bucket back. The first loses a put in one run, and the second undoes a delete in the other.
It brings the bucket back when every member that answers has the object, and otherwise keeps the removal. Moving that line changes which run suffers, and closes neither.

**That step is wrong**, as [a third reading](attacking-kept-copies.md#the-two-added-arguments) showed. A bucket that comes back is in doubt and has another name, so its reads fail. That is an error in both runs, and no delete is undone.
So the loss can be fixed, and the question is the price. Both of these have [since been built](bugs/an-old-disk-removes-a-recovered-bucket.md#when-those-that-took-the-put-had-been-replaced):

| Rule | Mends | Price |
|---|---|---|
| Revive if one other member has the object, and not only if all that answer do (`buckets_to_spare`) | The second test | The sweep must wait for a member that hangs. Two members that are restored to before a delete bring the bucket back |
| Revive if a disk that missed an acceptance has the object, as such a disk disputes a value in a live bucket | The first | A bucket returns if it was removed after an acceptance, and a lost disk then turns up. `a_late_revival_does_not_undo_a_later_removal` was expected to fail, but has no acceptance and passes unchanged |

A later reading found that [this step weighs two harms, and is no proof](attacking-kept-copies.md#the-two-added-arguments).

## The date that was never kept

The date cannot be recovered, as the study says. But the harm is a false 304, and an object can now carry a mark that turns off conditions by date. Could every new object of an upgraded cluster carry it?

It would have to be every cluster of 0.1.0 too, since that release left no trace of having been upgraded. And it would be for ever: a wrong clock can give any date, so no day comes on which the unknown one has surely passed.
Only an operator's word that the clocks were never ahead could end it, and that is the assumption on which the row rests today. So this would take `If-Modified-Since` and `If-Unmodified-Since` from all existing users, and prove nothing more. It was not built.

## Members and registry that went back with their memory

A later reader, who wrote neither, put the same three questions to [this proof](histories-that-both-wrote.md#what-stays) and to
`known_issue_a_put_is_undone_if_its_members_and_the_registry_went_back_with_their_memory`. Nothing was run.

**The issue cannot be closed in general, but that takes another pair of runs. For the test's own run the argument weighs a price, and is no proof.**

1. **The two runs look alike**, with one added step. In the first, C may have copied the first put before it took the second, so a compaction must have erased that copy.
2. **They are not the test's run**, in which all three members were replaced. But that has a twin too: the members took their put just before the snapshot, and the successors' put is the later one. So no order is right in both.
3. **An error in both is possible there.** The proof says that it would be due whenever a member has missed a write. But its lost history has a round and a seal, and the test's has a `declare-lost`.
   So a disk returns with epochs that the registry lacks, and nothing is merged before `rebuild-registry`. Errors after a rebuild break no promise. Cairn could take each disk that has served under the restored registry
   for one that has written after the parting. The price is a diverged disk after such a restore even if nothing was written. That was not built.

The pair that does prove it has no change of the map. C is on record as behind, but still gets writes.
In one run, all three flush put Y, and C is cut off. A, B, the registry and the coordinator go back to before Y, and A and B take put X, whose version happens to sort below that of Y.
In the other nothing is restored. Y is sent at the same time as X, and reaches only C before its coordinator dies. Let it die in the first run too.
When C returns, Y wins in both. That is right in the second run, and undoes X in the first. An error would need an operator after one cut and one crash, against promise P6. No test has this run.
