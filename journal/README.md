# The journal

Each entry records one decision: the problem, the options, the measurements, and what went wrong. Entries stay as they were written, with
[the words of their time](#older-words), so this index says where a **later** one has overturned them. [ARCHITECTURE.md](../ARCHITECTURE.md) and `docs/` describe Cairn as it is now.

[The bugs](bugs/README.md) have a journal of their own, which is later than all of these entries.

Start with [Keeping the last copy](keeping-the-last-copy.md) and [An oracle that knows the truth](an-oracle-that-knows-the-truth.md), which tell how a design
that passed all its tests could still lose data.

## Reading and writing a key

| Entry | Outcome |
|---|---|
| [Reading without a leader](reading-without-a-leader.md) | A get may answer with any version that a quorum allows, and asks the same replica for a key's bytes each time. **Later** [a third condition was added](keeping-the-last-copy.md): the version must be on every member that is not marked behind. |
| [Acknowledging a put](acknowledging-a-put.md) | A put takes two round trips, and the third replica need only have received it. **Overturned** in its second half: [the third must flush it, or be marked behind](keeping-the-last-copy.md). |
| [A write that is answered is over](a-write-that-is-answered-is-over.md) | Replicas reserve each version first, so that a failed put cannot undo a later write. |
| [Conditional writes](conditional-writes.md) | Writers agree by Paxos, over a second, ordinary key. Plain gets and puts know nothing of it. |
| [A failed put whose only copy rots](a-failed-put-that-rots.md) | The value before it is restored only if the put cannot have been acknowledged. Otherwise the key gives an error. |
| [Gets on full disks](gets-on-full-disks.md) | Puts leave some room for repairs, so that gets and deletes go on when disks fill unequally. |
| [Removing a bucket](removing-a-bucket.md) | Its keys are dropped only once most nodes know of the removal, and a read that finds an object reopens it. |
| [Object tags](object-tags.md) | Tags are a key of their own for each version of an object. **Later** they came to be [found by an id](conditions-in-s3.md#tags), and not by the object's time. |
| [Whose clock](whose-clock.md) | An upload's age goes by the median of several nodes' clocks. |
| [A bound on dates marks an object](a-bound-on-dates-marks-an-object.md) | Where a date cannot tell two objects apart, the answer is withheld and the date stays true. |
| [Unsafe sectors and ambiguous settings](refusing-what-is-ambiguous.md) | What is new is refused with the reason; a cluster that has it already opens, and is warned. |

## Healing, and the map

| Entry | Outcome |
|---|---|
| [Keeping the last copy](keeping-the-last-copy.md) | An old disk catches up and is not erased, keys are handed over before they are forgotten, and no timer decides an answer. Some cases are [still open](keeping-the-last-copy.md#a-machine-that-is-turned-back-with-its-memory). |
| [Keeping what could not be sent](keeping-what-could-not-be-sent.md) | A copy that a hand-over had to send, and could not read, stays. A guess at which copies matter had missed five cases. |
| [Hearing the third member](hearing-the-third-member.md) | A read hears all three members or the registry, unless machines cannot be restored with their memory. |
| [Noting each flush](noting-each-flush.md) | A node flushes its note of a disk's flush count before it answers, so that a lost last commit is always noticed. It costs small objects on flash 9%. |
| [Marks and rounds](marks-and-rounds.md) | Marks belong to disks, and one kind of round, which only pulls, does all catching up and rebuilding. **Overturned** in part: [promotion is gone, old disks stay members, and one missed write marks one partition](keeping-the-last-copy.md). |
| [Catching up](catching-up.md) | A round lists the latest writes of both sides first, so that its cost follows what was missed. |
| [Healthy disks left behind](healthy-disks-left-behind.md) | A streamed put no longer drops a disk merely for being marked behind, which had kept it so. **Later** busy hard disks were [marked behind again](what-safety-costs.md#healthy-disks-that-are-recorded-as-behind), for a reason not yet known. |
| [Placement](placement.md) | A table that is kept even by apportionment, and not a hash. The worst disk is within 1.4% of its share. |
| [Sharing node triples](sharing-node-triples.md) | Three of 150 nodes lost at once lose data with a chance of 1%, not 11%. Such a loss is that much larger. |
| [Moving seats before a disk is full](moving-seats-before-a-disk-is-full.md) | A disk over 93% full gives seats to those that stay within 90%. |
| [The registry](registry.md) | A digest is chained through the map's changes, and each node keeps one watch open on etcd. |
| [When the registry forgets](when-the-registry-forgets.md) | The first node to notice a restored registry ends its log. The race that this left was **later** [closed](two-histories.md). |
| [Histories that have both written](histories-that-both-wrote.md) | Each disk keeps a timeline. One whose partition another history has written to stays closed until an operator chooses. |
| [Following the runbooks](following-the-runbooks.md) | Three steps of the guide did not work as written, and several lacked a sentence. A second pass found that a slow backup lacked objects. |
| [Buckets on the disks](buckets-on-the-disks.md) | Each disk keeps a catalog of buckets, so that objects outlast a registry and folders that all go back. |
| [Disks without a timeline](disks-without-a-timeline.md) | A disk of 0.1.0 or one with a damaged index is admitted if the map has the digest of its last epoch, or, with no rebuild, if no order of two writes has to be presumed. |
| [Two histories](two-histories.md) | Nodes vow to one history of the map, and a change of its shape needs most of them. So a restored registry costs only errors. |
| [A roll call after a rebuild](a-roll-call-after-a-rebuild.md) | Saved maps can be older than the disks, so a rebuilt registry waits until every node has handed over what it really holds. |
| [Accepting survivors with a member away](accepting-with-a-member-away.md) | A member that took no part in the merge is waited for, or marked. |
| [Healing a large cluster](healing-a-large-cluster.md) | Eight changes let 1,000 nodes heal in under a minute, where they had not healed in two. |

## One disk

| Entry | Outcome |
|---|---|
| [Driving a disk](driving-a-disk.md) | `io_uring` is the default, and a fault layer makes a SIGKILL act as a power cut. **Later** [writes and flushes moved to plain threads](cpu-per-request.md#the-io-interface-again). |
| [Opening a disk again](opening-a-disk-again.md) | A failed store is fenced off before the next one starts, and a disk that has left its path does not rejoin. |
| [What a store costs](what-a-store-costs.md) | One flush for each batch beats a barrier for each dependency, and choosing victims by cost and benefit beats greed. |
| [Finding what is live](finding-what-is-live.md) | One pass over the index serves many extents, so chunks need no headers. Only an exact count of zero resets an extent. |
| [Rot in the index and the log](rot-in-the-index-and-the-log.md) | The index is written twice, and each batch repeats the records of the one before. |
| [When a drive may be formatted](formatting-a-drive.md) | A trial write shows that it is blank. One that cannot be read must be needless, whichever missing disk it is. No serial numbers. |
| [Room on a full disk](room-on-a-full-disk.md) | The room that is kept for compaction is lent to clients. That cut the bytes written for each byte put from 5.0 to 4.6. |
| [A merge that stopped puts](a-merge-that-stopped-puts.md) | The index's writes may take only half of what is on its way to the disk. |
| [Threads that share memory](threads-that-share-memory.md) | Two shortcuts around the store's lock were removed, and the rest is explored with `shuttle`. |
| [The log on flash](the-log-on-flash.md) | The log lies in extents on flash, and the platter alone is always a whole, older disk. Objects from 341 KiB leave flash for small extents, which cuts the bytes moved from 1.7 to 0.3. |
| [Which of the store's tuning pays](which-of-the-stores-tuning-pays.md) | Of eight mechanisms four were deleted, three were kept for a measured gain, and one was kept without. |

## S3, the network and the node

| Entry | Outcome |
|---|---|
| [How much to leave to `s3s`](s3-guard.md) | Cairn's own guard checks signatures and refuses what it does not understand. **Later** [gets and puts came to bypass `s3s`](speed-on-an-ssd.md) too. |
| [Taking in a large body](s3-bodies.md) | Large bodies are hashed on another thread, and all of a node's puts share one budget for running ahead. |
| [What real clients found](s3-real-clients.md) | Five faults that the frontend's own tests had missed. Real clients now run with the tests. |
| [Ignoring what S3 ignores](ignoring-what-s3-ignores.md) | The guard now refuses only what S3 would do, and conditions, checksums, locks and encryption. Ceph's s3-tests went from 1 to 240 of 249. |
| [Ordinary requests that were refused](ordinary-requests.md) | Other clients' spellings of checksums, dates, signatures and policies. Ceph's s3-tests passes 506 of all 838. |
| [A fleet without restarts](a-fleet-without-restarts.md) | A node tries a new secret on its peers before it takes it up. Names are looked up once, and a repeated `create-key` shows no secret. |
| [Attacking the front door](attacking-the-front-door.md) | An independent check of the new guard, date marks and tags on buckets. An outage, a wrong answer and five misread requests, all mended. |
| [Versioning through S3](versioning-through-s3.md) | Only an owner destroys an old version, and old versions are never public. A check of rights in the frontend alone lost a race with suspending. |
| [Only an operator moves the time](only-an-operator-moves-the-time.md) | No leap is believed. A second count, which takes in outages, keeps puts going and bounds default retentions. |
| [Expiring objects](expiring-objects.md) | An index proposes, and a claim checks that nothing has changed. One claim deletes many versions, and a batch of claims shares its flushes. Removing a rule takes a fence. |
| [Batches of deletes](batches-of-deletes.md) | Up to 127 versions of one key share the claim that expiry uses |
| [Encryption at rest](encryption.md) | Frames of AES-GCM above the register. The cluster's keys are in every disk's catalog, and only keys that must be erasable are objects. |
| [The change feed](the-change-feed.md) | The floor is its cursor. Records are sent first, and spooled as objects only if that fails. |
| [A second site](a-second-site.md) | Nothing is recorded: each sender compares two listings, and looks again after it has written. What S3 cannot promise. |
| [Conditions in S3](conditions-in-s3.md) | A copy onto itself is a conditional write, and starts again if it loses. |
| [Who may do what](who-may-do-what.md) | The guard gives each operation a permit that holds its buckets. Its limit on connections for each address **later** proved too little, and [eviction was added](who-gives-way.md). |
| [Who gives way](who-gives-way.md) | When a port runs short, it closes the connections that have waited longest and whose owners hold most. **Later** requests were made to wait for that memory, and read buffers were charged. |
| [Fair shares](fair-shares.md) | An overloaded node paces its busiest keys at a rate that it finds by their latency, and spares what is usual for each. |
| [Calls between nodes](calls-between-nodes.md) | All that has queued goes in one write, and small calls have a connection of their own. **Later** a busy connection came to [gather calls before it writes](cpu-per-request.md#fewer-packets). |
| [Planned work](planned-work.md) | A maintenance with a deadline, and notice before a stop: a rolling restart moves no data and fails no request. |
| [Running a node](running-a-node.md) | A disk is formatted, and a cluster founded, only with leave that is given once. |
| [Ready, and who is who](ready-and-who-is-who.md) | A node is ready when its own probes find quorums. A name moves to a new address only with the disks that go with it. |
| [The layers of a node](the-layers-of-a-node.md) | The coordinator, the replicas and upkeep each own their state, above a small shared node. |
| [Splitting the crate `cluster`](splitting-the-cluster-crate.md) | Seven crates behind one face. No seed's trace changed. |
| [Fencing recovery off](fencing-recovery-off.md) | The guards against restores moved behind a gate, and 300 seeds kept their traces. One module for all of them would have been an import cycle. |
| [An auditor and an operator try again](an-auditor-and-an-operator-try-again.md) | OpenTofu, a public prefix and sick disks now work. Only what was encrypted can be erased. |
| [Restoring from the console](restoring-from-the-console.md) | A restore copies the stored bytes to the top, and only over the version that the operator saw. |
| [The console](the-console.md) | Objects are shown through short-lived signed links, and never as pages. |
| [A manual](a-manual.md) | The docs went from 50,600 words to half of that. [The protocol's corner cases](corner-cases-of-the-protocol.md) and [what the checks allow](what-the-checks-allow.md) moved here. |
| [New metadata links the bytes](linking-on-new-metadata.md) | A copy onto itself leaves the bytes in place wherever that gives the same answers. Versions that share them count in full. |
| [Moving in](moving-in.md) | An import replays each key's history from two listings and a record of its own writes. It has the new bucket to itself. |
| [Copying a cluster across](copying-a-cluster-across.md) | Data of 8f6f3dc is copied over S3 by a script, as rclone lost tags, checksums and some keys. |
| [A Debian package](a-debian-package.md) | A template unit that is named after its node and never formats. Examples for nginx and HAProxy. |

## Speed and scale

Only the first three entries were measured with the present rules for safety, or with a drive's real mechanics. In the others, every hard disk is the older, flat model.
[docs/targets.md](../docs/targets.md) has the present figures, and [The figures up to 0.1.0](figures-up-to-0.1.0.md) the earlier ones, side by side.

| Entry | Outcome |
|---|---|
| [Where the time goes](where-the-time-goes.md) | On full hard disks the drives are the limit at every rate, and a node computes for under half a core. The worst gap is traffic behind a CDN |
| [The table for hard disks](the-table-for-hard-disks.md) | Every run of each target for full hard disks, and its distance from the roofline. With the log alone one run in three missed, a death behind a CDN always did, and a surge is slow to clear. Events cost the disks nothing. |
| [150 nodes lose a rack](150-nodes-with-lanes.md) | On one machine, no request failed in three runs, where commit 13063706 failed hundreds in each. 1,000 nodes are whole in 18 s on an idle machine, and were not on a busy one. |
| [Thirty machines](thirty-machines.md) | Missed: starved machines broke the latency limits with no fault. Every record was linearizable, and ten servers lost a rack and restarted at the full rate with no failure. Among thirty at half of it, 5 of 7.9 million requests failed, and starved servers held up the restart. |
| [What safety costs](what-safety-costs.md) | 9 to 18% on small objects at first, and 37% with the later rules. Hard disks needed shorter turns for commits to keep the latency limit for puts. |
| [What the fixes cost together](what-the-fixes-cost.md) | On `thumbnails` and `archive`, nothing that shows above the noise of a shared machine. |
| [The main number on real processes](the-main-number-on-real-processes.md) | A full hard disk holds 35 operations a second, not the simulated 50. Later fixes cost about 8% on `thumbnails`. |
| [Measuring full disks](measuring-full-disks.md) | Disks are held at a true 85%. The new layout keeps the limits at 142 with the write cache off, and at 120 with it on. 160 held at first, and missed in one later run of three. |
| [The nearest long run](the-nearest-long-run.md) | Full hard disks hold 180 operations a second, and 240 with the log on flash. Copies rank last, and a crowd of uploads no longer times out. A node's death still misses the limits. |
| [What the flash waited for](what-the-flash-waited-for.md) | In a rebuild the log spilled for want of a checkpoint, and only later of room. Behind a CDN, 85 is at the limit, and gets alone rule out 100. Small puts are now shed too. |
| [The nearest long run](the-nearest-long-run.md) | Full hard disks hold 180 operations a second, and 240 with the log on flash. Copies rank last, and a crowd of uploads no longer times out. |
| [A node's death at the peak](a-death-at-the-peak.md) | Copies and scrub yield while garbage collection is behind, and a dead node is marked in a third of the time. More nodes gain more than either |
| [No cliff](no-cliff.md) | An overload of hard disks outlived its cause, as large requests timed out and came again. Each disk now sheds by itself. No change to the elevator reached 180. |
| [Which tuning pays](which-tuning-pays.md) | The overload detector stays whole, and the throttle on copies loses its control loop. A rebuild on hard disks misses the latency limits. |
| [A drive's mechanics](a-drives-mechanics.md) | With a realistic model, full disks keep the limits at 50 to 70 operations a second, and not at the target of 142. |
| [Room for large bodies](room-for-large-bodies.md) | In a model, giving large bodies small extents of their own cuts the bytes moved from 2.6 to 0.3. Not built. |
| [The baseline](baseline.md) | On flash, Cairn went from 6.7 to 10.5 times the best other store on small objects, and missed its aim of 15. It has **since** [become slower](what-safety-costs.md). |
| [The whole benchmark](the-whole-benchmark.md) | Every target was measured in one sitting. Its verdict that hard disks met them all was [**overturned**](a-drives-mechanics.md). |
| [Speed on an SSD](speed-on-an-ssd.md) | Four small changes gained a tenth. A runtime for each thread lost to one shared runtime. |
| [What a small request costs](cpu-per-request.md) | Fewer wake-ups and packets gained three tenths. Two of its changes to the store's lock were **later** [removed](threads-that-share-memory.md). |
| [The time of a write](the-time-of-a-write.md) | Most of it is not in the device. Both changes that it kept were **later** removed: [receipts](keeping-the-last-copy.md), and [zeros ahead of the log](which-of-the-stores-tuning-pays.md). |
| [Many small cuts](many-small-cuts.md) | A failure: they saved 2 to 5% on a busy machine, and nothing that showed on a quiet one. |
| [The processor on 24 nodes](the-processor-on-24-nodes.md) | Huge pages, a shelf before the allocator (left out) and calls that their callers write gained a sixth, not the half that was wanted. The build by profile crashes rustc. Long gets take half the time. |
| [Large objects on flash](large-objects-on-flash.md) | The device is the limit. Objects are cached as they are put, and batches are built in huge pages. |
| [Hard disks](hard-disks.md) | An elevator, commits in turns, and a cache that weighs size reached 142 operations a second. For disks that are not nearly empty, that figure was [**overturned**](a-drives-mechanics.md). |
| [Choosing a disk](choosing-a-disk.md) | A read goes to the replica with the shortest wait. Its figures for full disks were [**overturned**](a-drives-mechanics.md), and two of its rules for them [deleted](which-of-the-stores-tuning-pays.md). |
| [Rebuilding on hard disks](rebuilding-on-hard-disks.md) | A rebuild costs a seek for each object, so it draws on both survivors. That it keeps the latency limits was [**overturned**](which-tuning-pays.md#the-copy-throttle-loses-its-control-loop). |
| [Refusing without starving](refusing-without-starving.md) | Load is shed by the length and wait of two queues. When processors are short, refusals are held back so that work goes on. |
| [Tails under faults](tails-under-faults.md) | Rebuilds on flash were short of processors, so they now take only what clients leave. Its gradual start for copies was **later** [deleted](which-tuning-pays.md). |
| [Many objects and many disks](many-objects-and-many-disks.md) | 50 million objects were served nearly as fast as one million. |
| [Flash, measured again](flash-measured-again.md) | With one unit of code for each crate the build by profile works, and gains a fifth or more. Three runs of 59 operations beside MinIO, of which three trail. |
| [Single operations beside MinIO](operations-beside-minio.md) | Disks leave deleted names out of listings, and tags take one read. Conditional puts and changes of buckets stay slower. |
| [Scaling out](scaling-out.md) | 150 machines served the target rate, and 1,000 nodes ran. A node among 150 had only 43% of its throughput among 6. |
| [The new elevator on real processes](hard-disks-on-real-processes.md) | It collapsed at first, for want of room. Collection now hurries sooner, and the cache saves gets over a quarter of their seeks. A learnt commit deadline lost. |
| [A read cache on flash](a-read-cache-on-flash.md) | A ring of checksummed copies with 20 bytes of memory for each, and not `foyer`. With 8% it held 240 operations a second in two runs of three. Writes are then the bottleneck. |
| [Large bodies in small extents](bodies-in-small-extents.md) | With a band they hold 142 on full disks, in simulation. |
| [Small extents on small disks](small-extents-on-small-disks.md) | A watermark made a disk of 8 GiB move 1.0 bytes for each byte put. It now moves 0.4, in simulation. |
| [An elevator with deadlines](an-elevator-with-deadlines.md) | With those it holds 160 on three seeds, and missed 142 on one, in simulation. |
| [A get that does without the joining disk](a-get-without-the-joiner.md) | It asks the members whether they have settled the version. In a simulated rebuild the p99 of gets fell from 74 to 41 ms. |
| [Rebuilds within the limits](rebuilds-within-the-limits.md) | Copies are paced by garbage collection. In simulation twelve disks keep the limits at 142 from 78% full, but from 85% puts miss in two runs of three. 13.6 TB take 2.6 hours among 1,800. |

## Checking

| Entry | Outcome |
|---|---|
| [An independent check](independent-check.md) | An audit from outside, repeated by models that wrote none of the code. The first six runs took their limits from the documents; [the seventh](independent-check.md#a-seventh-time) did not, and **overturned** their verdict. |
| [A quick check](a-quick-check.md) | The scenes are built unoptimized and can run on one seed. CI's stages run side by side. |
| [What the fixes of restores left](what-the-fixes-of-restores-left.md) | Rounds wait for a disk that has just failed, and disks of 0.1.0 can keep their data after a rebuild. |
| [One copy of a put into a removed bucket](one-copy-in-a-removed-bucket.md) | A disk that has gone back past a move revives the bucket by itself. **Overturned** by the next. |
| [Keeping the objects of removed buckets](keeping-removed-buckets.md) | No disk revives a bucket or erases its objects. They are kept and counted until an operator decides. |
| [Checking the proofs](checking-the-proofs.md) | Nine of ten known issues cannot be fixed. The loss of a put into a removed bucket could, and a narrower form is left. |
| [Attacking kept copies](attacking-kept-copies.md) | Four places still erased a copy that could not be read just then, and a presumed floor disputed live objects. All are mended. |
| [A second place for a salvaged value](a-second-place-for-a-salvaged-value.md) | A value that cannot be read just then is kept under a key of its own, if an older one is salvaged already. |
| [Checking the promises again](checking-the-promises-again.md) | After [the fixes](bugs/README.md), a verdict on each of 86 promises. At the last outside check 43 were broken, and each names its cause. |
| [Checking the promises with versions](checking-the-promises-with-versions.md) | Versions, lone disks, small extents and upgrades under faults: no loss or wrong answer in 6.6 million requests. Six staged cases fail. |
| [An oracle that knows the truth](an-oracle-that-knows-the-truth.md) | The simulator now judges by what the drives really held, and not by which faults were set off. |
| [The seeds that still fail](the-seeds-that-still-fail.md) | Eight campaigns took the failures from one run in 30,000 to one in 300,000. What each was, and which are open. |
| [Hunting seeds](hunting-seeds.md) | One command runs every campaign, half of the time biased. The rate of failures at each stage. |
| [A stranger's reading](a-strangers-reading.md) | A newcomer traced a put, a garbage collection and a shed request. Every pointer was right, but ten statements were not. |
| [Testing the fixes](testing-the-fixes.md) | Fixes that only a seed had vouched for now have scenes. Three fixes of accepting survivors were partial, and one rule replaces them. |
| [Reading the oracles](reading-the-oracles.md) | An independent reading lists where the oracles still excuse too much, and which changed tests had become weaker. |
| [Simulating the cluster](simulating-the-cluster.md) | A seeded executor of our own runs the shipped code under every fault. Its clean campaigns were [**overturned**](an-oracle-that-knows-the-truth.md): the oracle had excused real losses. |
| [Modelling the protocol](modelling-the-protocol.md) | One key is searched exhaustively, with the real map. It **later** proved too lenient about [failed writes](a-write-that-is-answered-is-over.md), and its promotions are [gone](keeping-the-last-copy.md). |
| [Can the store's tests fail?](can-the-store-tests-fail.md) | Leaving out each dependency is caught, and mutants showed a hole in the tests of recovery. **Later** five more waits [got such tests](what-the-stores-oracle-excused.md#the-five-waits). |
| [What the store's oracle excused](what-the-stores-oracle-excused.md) | Each error now needs its cause. That uncovered two ways in which passing read errors lost data. |
| [Attacking the rule for two histories](attacking-histories.md) | A second rebuild made an innocent disk diverge, and a running hand-over escaped the rule. |
| [Attacking the store](attacking-the-store.md) | Forged disks found panics and a hang. Real kills found nothing. |
| [Attacking small extents](attacking-small-extents.md) | Kills, rot and full disks lost nothing. Copies in flight could take the room of their own records, which is fixed. |
| [Fifteen planted bugs](fifteen-planted-bugs.md) | The tests caught eight. Each of the other seven now has a test. |
| [Checking histories](checking-histories.md) | Porcupine judges, after all that cannot change the verdict is left out. Its leniency to failed writes was **later** [ended](checking-conditional-writes.md). |
| [Checking conditional writes](checking-conditional-writes.md) | Those histories need a search of our own, which agreed with Porcupine on 2 million. |
| [A load generator that checks](a-load-generator-that-checks.md) | Each body names the put that it came from, so every byte is checked at full speed. |
| [Faults on real processes](faults-on-real-processes.md) | Each test has its own network namespace, and keys that the load cannot repair by overwriting. |
| [Faults on separate machines](faults-on-separate-machines.md) | 32 million operations on 150 machines were linearizable through a power cut, a lost machine and a network partition. |
| [Why the rebuild tests seemed to hang](why-the-rebuild-tests-seemed-to-hang.md) | The oracle read a disk's whole past for each entry, and the tests ran 700 simulations at once. |
| [A register for each version](a-register-for-each-version.md) | A get reads the highest register of a name as if it were one key, so versions cost a put or a get no further call, flush or read. |
| [Checking versions in the simulator](checking-versions-in-the-simulator.md) | Each name is held to a stack of versions, and each of 17 rules has a scene. It found a wrong `IsLatest`, and a bucket that could not be removed. |
| [Fresh seeds after three features met](fresh-seeds-after-three-features-met.md) | Deletes by id starved on slow drives, and three checks demanded too much. No wrong answer was found. |
| [Object Lock](object-lock.md) | A version's lock is in its index entry, and changing it and deleting the version are both claims. Even a lock that changes nothing must be written. |
| [Attacking versions](attacking-versions.md) | No version was lost under faults. A listing could repeat versions, and a request with a held-back body could outlast its right or its mode. |
| [A table of key kinds](a-table-of-key-kinds.md) | One grid says how the protocol treats each kind, and a key of an unknown kind holds its disk. |
| [A home for a bucket's settings](a-home-for-bucket-settings.md) | After a restore each setting is either off or has its last value, which every disk keeps. |
| [Types for hidden state](types-for-hidden-state.md) | Notes are entries with a typed value, converted in place. A claim's fields are in an extension. Disk format 4. |
| [Requests wait for shared rounds](waiting-clients-keep-the-cluster-down.md) | Waiting clients kept a cluster down after a power cut. Work on all nodes now runs apart from requests, at a bounded rate. |
| [A cluster that is never restored](a-power-cut-needs-no-operator.md) | An operator can vouch beforehand, and the cluster then starts with most nodes. etcd's Raft index shows a restored snapshot. |
| [One copy stays readable](one-copy-stays-readable.md) | A member with no mark answers alone, once the registry confirms it. Disks learn from their peers what is committed, and not from the floor. |
| [Attacking reads from one copy](attacking-lone-reads.md) | Nodes in reach are heard, one node checks etcd for all, and a setting chooses errors. |
| [Snapshots of memory forbid lone reads](snapshots-of-memory-forbid-lone-reads.md) | The setting has no default, and `setup` and `raise-level` demand it. |
| [What `setup` demands](what-setup-demands.md) | Off loopback, certificates and zones. A risk takes a word, and a cluster that exists keeps what it has. |
| [A survivor that crashes](a-survivor-that-crashes.md) | It cannot serve, as a restore looks the same. |
| [An outage does not lean on etcd](an-outage-does-not-lean-on-etcd.md) | Requests share paced reads, and a late call has its member of etcd probed. |
| [Marking a silent node](marking-a-silent-node.md) | One change marks all its disks, three deputies ask all nodes for the rest, and probes of etcd are paced. |
| [An idle node](an-idle-node.md) | Four calls a second in place of 38, and its chores wake it together. |
| [Whole under load](whole-under-load.md) | Each mark must be seen to go, and not all at one moment. |
| [Seals in a large cluster](seals-in-a-large-cluster.md) | One change for each disk, recorded at times that all nodes share. |
| [A vote for a full disk](a-vote-for-a-full-disk.md) | Under `--never-restored` it votes again after a crash and stays behind, if neither peer has a mark. |
| [etcd as its makers advise](etcd-as-its-makers-advise.md) | Its metrics may be on other ports, and a refused compaction is a trouble. |
| [Narrower rights](narrower-rights.md) | Prefixes are kept apart from whole grants, and temporary credentials carry their policy. |
| [Rare seeds](three-rare-seeds.md) | Two were Cairn's faults, and the others those of its checkers. |
| [Attacking rights and setup](attacking-rights-and-setup.md) | Nothing led out of a prefix. A policy could be made costly, and a version id got round a `Deny`. |
| [Attacking expiry and locks](attacking-expiry-and-locks.md) | Nothing expired wrongly or got past a lock. One date in a rule ended nodes, and a misplaced prefix was skipped. |
| [Rare seeds](three-rare-seeds.md) | One was the store's fault, and the others those of its checkers. |
| [Setting up, and the console](setting-up-and-the-console.md) | `--set` edits files in place, certificates follow their files, and the node decides what is red. |
| [Passes over the whole index](passes-over-the-index.md) | Digests are kept in checkpoints, and tombstones are sought in the newest runs. |
| [One call to each node](one-call-a-node.md) | Listings and DeleteObjects share calls, and a grouped bucket asks only some disks for more. |
| [Lanes](lanes.md) | A folder of a grouped bucket lies in 16 partitions, so its listing costs the same in any cluster. One bit of the bucket's id says so. |
| [What a change of the map costs](what-a-change-of-the-map-costs.md) | Catalogs and saved maps are written by their differences, rebuilds start in waves, and hand-overs wait for each other. |
| [Feature levels](feature-levels.md) | New features wait for a ratified level, and each delta carries a checksum of the map that it leads to. |
| [Attacking cold starts and upgrades](attacking-cold-starts-and-upgrades.md) | No answer was wrong. A node that missed the end of `--never-restored` still read by it, and is now fenced. |
| [Trying the upgrade to level 4](trying-the-upgrade-to-level-4.md) | No request failed, there and back. Of 75 outside scripts 73 pass, one has a new runbook, and one was not run. |
| [Attacking saved digests, regained votes and batches](attacking-saved-digests-and-regained-votes.md) | No answer was wrong. A controller that heard no peer ended no maintenance, which is fixed. |
| [Reading the late changes](reading-the-late-changes.md) | Typed notes, the shared flush, the last fixes and the changed tests were read, and not run. No defect was found. |
| [Usage and quotas](usage-and-quotas.md) | Disks count beside their digests, one member answers for each partition, and the map hears only of crossings. |

## Fixes after 0.2.0

| Entry | Decision |
|---|---|
| [What waits from 7bd63bcb](what-waits-from-7bd63bcb.md) | Its fixes are taken over. Its features and speed work stay in that commit. |
| [What a client is told](what-a-client-is-told.md) | A late error has every sign of failure, and a balancer repeats no write. |
| [Promises put back](promises-put-back.md) | Which dropped or narrowed promises hold again, and which do not. |
| [A third reading of changed tests](a-third-reading-of-changed-tests.md) | Which changed checks and arguments stand. |
| [What became of the eased tests](what-became-of-the-eased-tests.md) | Which are strict again, and which are open. |
| [The threat model, clause by clause](the-threat-model-clause-by-clause.md) | Each clause's test. One warning, about an old build, has none. |
| [Auditing settings, rights and expiry](auditing-settings-rights-and-expiry.md) | Changes go one way, and no error counts against Cairn. |
| [What can be read is in force](what-can-be-read-is-in-force.md) | Readers of a setting finish its barrier, and taking a right away fences. |
| [One source of time](one-source-of-time.md) | Each node saves a count of the time, which alone may destroy by age or end a lock. |
| [When a version stops being current](when-a-version-stops-being-current.md) | Disks note what arrives late. |
| [Pinning the null version](pinning-the-null-version.md) | One that is written again keeps its place. |
| [Reads that disagree](reads-that-disagree.md) | Garbage collection waits for a drive that misreads, goes round a weak sector, and moves a bad block only after twelve equal answers. |
| [A failed put without a quorum](a-failed-put-without-a-quorum.md) | The hand-over goes by the marks, or else disputes it. |
| [Putting an export back](putting-an-export-back.md) | An export has the whole object, and a command restores it. **Overturned** in what is written, by the next. |
| [Putting an export back into a new bucket](putting-back-into-a-new-bucket.md) | `put-back` merges nothing. It names what each side did, and finds old deletes by the disk's floors. |
| [Room at 85% full](room-at-85-percent.md) | Shared chunks count once, and puts go on without a nearly full disk. |
| [Recounting digests](recounting-digests.md) | Each scrub counts them again. |
| [A batch shares its thread](a-batch-shares-its-thread.md) | Its names are matched with a policy in slices. |
| [Reading the changed checks](reading-the-changed-checks.md) | Three were tightened, and one proof does not stand. |
| [A second reading of eased tests](a-second-reading-of-eased-tests.md) | One had hidden a bug, and several excuses are too wide. |
| [Reading the checks that changed for 0.3.0](reading-the-checks-of-0-3-0.md) | No changed excuse was found to hide a loss, an older one hides a wrong answer, and three gaps that had only been read are real. |
| [Reading the checks of the log on flash](reading-the-checks-of-the-flash-log.md) | No older check got weaker, and two new ones ask too little. A proof does not hold, and a hand-over erased too late. |
| [Reading the checks that changed with the second site](reading-the-checks-of-the-second-site.md) | Six are weaker, and none was found to hide the loss of an acknowledged write. The proof about `accept-time` does not hold. |
| [Trying to break the log on flash, events and lanes](trying-to-break-the-flash-log.md) | No loss or wrong answer in 263,000 requests. Events can wait for a dead node unseen. |
| [Lulls between fences](lulls-between-fences.md) | After a run of changes that fence, the next waits for a quiet second. |
| [A disk's silence outlasts controllers](silence-outlasts-controllers.md) | Every node counts it. |
| [Second looks in a listing](second-looks-in-a-listing.md) | Only unsure names are read again, so no writer makes it start over. |
| [Which names there may be](which-names-there-may-be.md) | One place checks them, and those that are stored stay usable. |
| [What a backup brings back](what-a-backup-brings-back.md) | Keys and rules go in a file of their own. |
| [What no node can see](what-no-node-can-see.md) | An early 200 declares a length, and a host that may name a bucket was refused. |
| [Policies](policies.md) | A key's policy adds to its rights, and a restore keeps only each `Deny`. |
| [Trying encryption and policies](trying-encryption-and-policies.md) | No wrong byte through kills, rotations and recoveries. Three gaps in policies were mended. |
| [Trying links, tokens and the second site](trying-links-tokens-and-the-second-site.md) | No loss or wrong answer. A limit on bytes locked a key out, and a probe left a marker behind. |
| [Known hosts](known-hosts.md) | The map lists the host names, and an upgrade refuses none until they are listed. |
| [What the operator is told](what-the-operator-is-told.md) | One judgement feeds `status`, the metrics and the alerts. |
| [What the first fixes cost](what-the-first-fixes-cost.md) | 2 to 3% of processor time. |
| [What the fixes cost together](what-the-fixes-cost-together.md) | No throughput. Large puts on full hard disks had a longer tail. |
| [Where a disk's log on flash lies](wiring-the-log-on-flash.md) | Files are named by their areas, a clean stop empties them, and only an operator gives one up. |
| [A fourth reading of changed tests](a-fourth-reading-of-changed-tests.md) | One excuse and two scenes were weaker, and three arguments are no proof. |
| [Reading two proofs and two changed checks](reading-two-proofs-and-two-checks.md) | One proof holds but for `cairn dev`, and one does not. Both checks are as strict. |
| [Checking the promises of 0.3.0](checking-the-promises-of-0-3-0.md) | No loss in over two million requests under faults. An import could swap a marker and a put. |
| [Trying the last changes of 0.3.0](trying-the-last-changes-of-0-3-0.md) | A late cover can hide a live key at the second site. One replaced script asks less. |

## Older words

The journal keeps the words of its time: *reclamation* for garbage collection, *merge* for compaction, *root* for superblock,
*survey* for reverse index, *front door* for frontend, *line* for queue, *inquiry* for quorum read, *write-back* for read repair, and *stray* for a write that reached only some members.
