# Bugs

One file for each bug that was known at commit 13e223f or has been found since: how it showed, its cause, the fix, its test, and what the fix cost.
Its third line says who found it, as far as that was recorded. *The review of commit 13e223f* is the search for bugs that came before these fixes.

A bug that is still open is among the [known issues](../../docs/known-issues.md), and a test that is *expected to fail*. Such a test has a name that begins with `known_issue`, asserts the right behaviour,
and is marked `#[should_panic(expected = "…")]` with the words of that assertion. So it runs with all the others, passes only while it fails for its bug's reason, and fails the build once the bug is gone.
In the simulator, where a test has many seeds, those words should begin with `all say:`. They then match only if no seed fails in another way.

## Why the checks missed them

All checks passed at 13e223f. Most of these bugs lie where two mechanisms meet, and each mechanism had been tested alone.

| Family | Why it was missed |
|---|---|
| A failed write returns; an upload is destroyed | Random runs seldom or never changed tags after a failed write, raced a completion against a part, or restored a disk twice. The model leaves out tags and uploads. |
| The last copy is erased; a past is taken for the present | The oracle [excused](oracle-excuses.md) several such losses. The rest need three or four faults in one order, which scenes find at once and random runs almost never. |
| Damage costs too much | An error is always an allowed answer, and was excused wherever drives had been harmed. The simulator has no page cache, sparse file or device that grows. |
| Healing stands still | Each run lifted its faults before it asked for healing, so it could not see a wait on something that stays broken. Disks were seldom well filled. |
| A runbook does not end | Tests took the path that their author had in mind, with no false start, new address or second cluster. The simulator runs neither the commands nor etcd. |
| One client hurts the others | Bounds were tested on bodies and connections, and not on listings, names, the log or the registry. The simulator does not run the S3 frontend. |

## Lost data

| Bug | Status |
|---|---|
| [A disk hides a lost flush if its node crashes just after it opens](an-opening-hides-a-lost-flush.md) | fixed |
| [A lock ends early if most machines were paused and one has counted on](paused-machines-end-a-lock.md) | fixed |
| [An acknowledged put that was sent again looks failed, and its last copy is dropped](a-put-that-was-sent-again-looks-failed.md) | **partly fixed** |
| [Two clocks that stood still in an outage end locks and expire new objects](two-clocks-that-stood-still-end-a-lock.md) | fixed |
| [A bucket that is removed after a false `trust-registry` takes its hidden objects along](a-bucket-removed-after-a-false-word.md) | fixed |
| [An image that comes after `accept-survivors` loses objects if the floor rises during its hand-over](a-late-image-skips-objects.md) | fixed |
| [A claim that had lost is finished in a doubt, and replaces the write that had won](a-beaten-claim-is-finished-in-a-doubt.md) | fixed |
| [A version that was given up covers a later conditional put](a-kept-version-covers-a-conditional-put.md) | fixed |
| [A drive that takes no writes hands nothing over, and its last copies are given up](a-drive-that-takes-no-writes-hands-nothing-over.md) | fixed |
| [`mv` on s3fs destroys a file when its long copy fails](open-xml-misleads-s3fs.md) | fixed |
| [A write whose sender has hung up undoes a later one](an-abandoned-write-undoes-a-later-one.md) | **partly fixed** |
| [An object can be neither read nor repaired if a different block rots in each copy](a-different-block-rots-in-each-copy.md) | fixed |
| [A disk that was declared lost after a restore returns, and undoes later puts](a-lost-history-outranks-later-puts.md) | fixed |
| [After `accept-survivors`, a backup's objects are taken for deleted](a-backup-after-the-acceptance.md) | **partly fixed** |
| [An upload ends with no object if every copy of its failed completion's claim rots](a-rotten-claim-ends-an-upload.md) | **partly fixed** |
| [A move erases every copy of an object that cannot be read just then](a-move-erases-unreadable-copies.md) | **partly fixed** |
| [`cairn dev` formats a file that may have the last good copy](dev-formats-the-last-good-copy.md) | fixed |
| [A disk file that is deleted under a running node goes on counting as a copy](a-deleted-disk-file-counts-as-a-copy.md) | fixed |
| [A sweep erases a salvaged value on the word of a copy that has rotted](a-sweep-erases-a-salvaged-value.md) | fixed |
| [A second machine with a node's file acts as that node, and its healthy disk is recorded as lost](a-twin-with-the-same-address.md) | **partly fixed** |
| [An old disk removes a bucket that has come back, with what was written to it since](an-old-disk-removes-a-recovered-bucket.md) | fixed |
| [With no fault, a conditional completion ends its upload and makes no object](a-completion-destroys-its-upload.md) | fixed |
| [A completion that has failed undoes a part that was acknowledged later](a-failed-completion-undoes-a-part.md) | fixed |
| [With buffered I/O, what a failed flush left in the page cache is acknowledged later](a-failed-flush-leaves-writes-in-the-page-cache.md) | fixed |
| [A former member hands a failed put over as a delete](a-failed-put-is-handed-over-as-a-delete.md) | fixed |
| [A change of tags costs a put its last good copy](tags-cost-a-put-its-last-copy.md) | fixed |
| [A put or delete that failed comes back with a disk, and undoes tags that were acknowledged later](a-failed-write-undoes-tags.md) | fixed |
| [One flipped bit in the last commit of the last current disk turns all its keys into errors](a-flipped-bit-in-the-last-commit.md) | fixed |
| [A device that has grown is lost with its first superblock area](a-grown-device-loses-its-second-superblock.md) | fixed |
| [After drives are renumbered, `declare-lost` by path loses the healthy disk too](a-path-names-two-disks.md) | fixed |
| [A removed bucket comes back public, or a recovered one is lost, if a client has taken the name `NAME-recovered-ID`](a-recovered-name-is-taken.md) | fixed |
| [Restoring a backup erases the buckets that were removed since](a-restore-erases-removed-buckets.md) | fixed |
| [A restored failed put that cannot be read for a while undoes a conditional write](a-restored-put-that-cannot-be-read-for-a-while.md) | fixed |
| [A failed put that a member cannot read for a while undoes a conditional write](an-unreadable-failed-put-undoes-a-conditional-write.md) | fixed |
| [A restored disk ends an upload whose only commit has rotted](a-rotten-commit-ends-an-upload.md) | fixed |
| [A backup that is taken one node at a time, as the guide said, lacks objects](a-slow-backup-lacks-objects.md) | fixed |
| [A node of an earlier build joins the cluster, and misreads the map in silence](an-earlier-build-misreads-the-map.md) | fixed |
| [Below the floor, a disk that has left erases an older value though the newer one has rotted](an-older-value-goes-before-the-newer-is-read.md) | fixed |
| [With one leaf of the index lost, `check-disk --export` saves nothing](check-disk-stops-at-a-lost-leaf.md) | fixed |
| [A former member erases its copy on the word of a single member](erasing-on-one-members-word.md) | fixed |
| [With etcd and every `state_dir` lost, intact disks cannot be used again](etcd-and-every-state-dir-lost.md) | fixed |
| [On a sparse file, a spell of failing reads makes garbage collection destroy good objects](failing-reads-under-a-sparse-file.md) | fixed |
| [A lost disk stops handing over at an unreadable leaf of its index, and is formatted with good keys on it](hand-over-stops-at-a-lost-leaf.md) | fixed |
| [A rebuild from old folders erases a partition whose members have all been replaced since](members-that-left-after-the-backup.md) | fixed |
| [A failed put rots, all nodes lose power, and the acknowledged value answers with an error for ever](rotten-failed-put-after-a-power-cut.md) | **partly fixed** |
| [In a partition that is in doubt, an acknowledged put that rots is taken for a failed one and deleted](rotten-put-in-a-doubt.md) | fixed |
| [A rename deletes the only copy when a long copy fails after its early `200`](a-failed-long-copy-looks-like-a-success.md) | fixed |
| [Behind a proxy that speaks HTTP/1.0, a node that is killed during a long copy seems to acknowledge it](a-cut-long-copy-looks-complete-over-http-1-0.md) | fixed |
| [After a restore, the log tells the operator to delete objects that are current](the-log-condemns-live-objects.md) | fixed |
| [A copy of the null version onto its key destroys a put, if versioning is suspended while it runs](a-copy-meets-a-suspension.md) | fixed |
| [A double click on Replace overwrites a second object](a-double-click-answers-two-questions.md) | fixed |
| [A failed put that shows late has the version beneath it deleted at once](a-late-failed-put-empties-the-trash.md) | fixed |
| [A form's file name with an escaped quote gets another key](a-quote-ends-a-forms-file-name.md) | fixed |
| [A streamed put that its client tries again replaces the object with nothing](a-retried-stream-is-stored-empty.md) | fixed |
| [With versioning suspended, a failed put that rots makes two healthy disks give up the null version](a-rotten-failed-put-costs-the-null-version.md) | fixed |
| [A lifecycle rule with no filter expires the whole bucket](a-rule-with-no-filter-empties-the-bucket.md) | fixed |
| [A bucket's setting reads as set before it is in force](a-setting-reads-as-set-before-it-is-in-force.md) | fixed |
| [Over TLS or through nginx, a write that its client has closed undoes a later one](a-tls-hang-up-is-not-seen.md) | fixed |
| [Over TLS 1.3, a write gets 503 if its client pipelines](a-short-tls-record-is-taken-for-a-hang-up.md) | fixed |
| [An abort with no upload id deletes the object](an-abort-without-an-id-deletes-the-object.md) | fixed |
| [An export saves only bytes, and the runbook then erases the disk](an-export-saves-only-bytes.md) | fixed |
| [Garbage collection writes a wrong read as the chunk, and resets the good bytes](garbage-collection-keeps-a-wrong-read.md) | fixed |
| [Behind HAProxy, a failed upload after an empty one looks stored](haproxy-hides-connection-close.md) | fixed |
| [An upload loses its parts after seven days, even while more arrive](an-upload-loses-its-parts-after-a-week.md) | fixed |
| [Leaping clocks destroy objects, uploads and locked versions](leaping-clocks-destroy-data.md) | fixed |
| [`mc mv` destroys an object when its copy fails after the early `200`](mc-takes-a-late-error-for-a-result.md) | fixed |
| [Our nginx file sends a write again when its node dies](nginx-repeats-a-write.md) | fixed |
| [One node's setting deletes objects and uploads early](one-nodes-setting-deletes-early.md) | fixed |
| [The console says that versions are kept, and destroys the only one](the-console-promises-versions-and-destroys-one.md) | fixed |
| [A put and the removal of its bucket both succeed](a-put-and-the-removal-of-its-bucket-both-succeed.md) | fixed |
| [Through nginx, a stream that is tried again is still stored empty](nginx-gives-a-spent-stream-a-length.md) | fixed |
| [Clocks that leap back destroy objects, uploads and default locks](clocks-that-leap-back.md) | fixed |
| [Of two clocks, the one that is still wrong overrules the one that was put right](a-tie-overrules-a-clock-that-was-put-right.md) | fixed |
| [A bucket that is created during a leap has nodes with no count believe the leap](a-bucket-made-in-a-leap-vouches-for-it.md) | fixed |
| [A node that restarts early in its upgrade believes a leap of the clocks](a-restart-in-the-upgrade-believes-a-leap.md) | fixed |
| [After an outage, a node with a right clock dates new objects too early](a-saved-time-dates-a-put-early.md) | fixed |
| [Garbage collection believes a drive that reads as zeros for a while](garbage-collection-believes-a-drive-that-reads-as-zeros.md) | fixed |
| [Through an nginx that speaks HTTP/2, a retried stream is stored empty](a-spent-stream-over-http-2.md) | fixed |
| [Brief leaps back that recur for over a day end things early](leaps-back-that-recur.md) | fixed |
| [A lost disk erases a value after it has handed that over as salvage](a-lost-disk-erases-a-value-that-it-handed-over-as-salvage.md) | fixed |
| [A backup lacks keys, rights and rules, and the sweep then ends the uploads that a rule kept](a-backup-lacks-keys-and-rules.md) | fixed |
| [A rename destroys its object if a proxy that speaks HTTP/1.0 stands before the balancer](a-cut-copy-looks-whole-behind-two-proxies.md) | fixed |
| [A disk with no timeline undoes a put, after the registry went back with its memory](a-disk-with-no-timeline-undoes-a-put.md) | fixed |
| [Gets, scrubs and recovery believe a drive that reads as zeros for a while](a-drive-that-reads-as-zeros-is-believed.md) | fixed |
| [With no `s3.domain`, a request that names its bucket in the host acts on another](a-host-names-a-bucket-with-no-domain.md) | fixed |
| [A disk that was cut off sweeps away the last copy of a put into a removed bucket](a-last-copy-in-a-removed-bucket-is-swept.md) | fixed |
| [`replace` erases the last good copy on a disk that cannot be read just then](replace-erases-the-last-good-copy.md) | fixed |
| [A spell of wrong reads has intact disks recorded as lost](wrong-reads-lose-intact-disks.md) | fixed |
| [A restart between two leaps back ends a retention early](a-restart-forgets-a-leap-back.md) | fixed |
| [`restore-settings` brings back a rule without the versioning that made it harmless](a-rule-is-restored-without-its-versioning.md) | fixed |
| [`add` formats a drive that has only begun to read as zeros](add-erases-a-drive-in-a-spell-of-zeros.md) | fixed |
| [`put-back` undoes the kept side's deletes and undeletes](put-back-undoes-the-kept-sides-deletes.md) | fixed |
| [`put-back` hides a live object behind the diverged side's delete marker](put-back-deletes-unasked.md) | fixed |
| [`replace` erases the last good copy once a spare disk has taken the partitions](replace-erases-a-disk-that-the-map-forgot.md) | fixed |
| [`restore-settings` undoes changes that were made after the restore](restored-settings-undo-later-changes.md) | fixed |

## Wrong answers

| Bug | Status |
|---|---|
| [A failed put is handed over before the only copy of the claim that passed it over](a-failed-put-comes-before-the-claim.md) | fixed |
| [A failed put appears once survivors are accepted](a-failed-put-is-handed-over-before-a-doubt.md) | fixed |
| [A disk that was long away brings a removed bucket back](a-long-absence-brings-a-removed-bucket-back.md) | fixed |
| [minio-js misses keys, or lists for ever](a-next-marker-misleads-minio-js.md) | fixed |
| [A failed removal or maintenance lands after its opposite was acknowledged](a-failed-change-lands-after-its-opposite.md) | fixed |
| [A failed `import-key` lands after `revoke-key` found no such key](a-failed-import-lands-after-a-revocation.md) | fixed |
| [A restore forgets that a member is behind, and keeps the write that it missed](a-restore-forgets-a-mark-and-keeps-the-write.md) | fixed |
| [A deleted value returns with its bucket, though a member has settled its delete](a-deleted-value-returns-with-its-bucket.md) | fixed |
| [`trust-registry` on a registry that was restored gives old values](a-false-trust-registry.md) | **open** |
| [A cluster that is restored whole serves old values while a node that joined after the backup is away](a-node-that-joined-after-the-backup.md) | **open** |
| [A failed put appears if a member regains its vote during the hand-over](a-vote-returns-in-a-hand-over.md) | fixed |
| [A put after a delete is dated before the deleted object](a-put-after-a-delete-is-dated-before-it.md) | **partly fixed** |
| [After two puts in one second, If-Modified-Since gives 304 for the new bytes](two-puts-share-a-second.md) | fixed |
| [A busy key runs ahead of the clocks without limit](a-busy-key-runs-ahead-of-the-clocks.md) | fixed |
| [An object that is replaced just as the clocks reach its date shares it](clocks-reach-a-date-in-the-future.md) | fixed |
| [With right clocks, a paused write is dated in the future](a-paused-write-is-dated-in-the-future.md) | fixed |
| [A registry that is rebuilt without naming a node that joined late serves old values](a-rebuild-without-a-late-node.md) | **partly fixed** |
| [After a rebuild that lost a floor, accepting the survivors can bring deleted values back](accepting-after-a-forgotten-floor.md) | fixed |
| [A deleted value returns when every disk with its tombstone is destroyed and the registry is restored](every-tombstone-gone-and-the-registry-restored.md) | fixed |
| [Machines that are turned back with their memory can serve old values](machines-turned-back-with-their-memory.md) | **open** |
| [After a rebuild from an old map, members that have left a partition say that its lost objects never existed](members-that-left-answer-for-lost-keys.md) | **partly fixed** |
| [A copy onto itself shows the tags of an earlier object](a-copy-shows-the-tags-of-an-earlier-object.md) | fixed |
| [Old values are served while a drive that was added after the backup fails or is unplugged](a-drive-that-the-map-lacks.md) | fixed |
| [A change of tags that failed takes effect after a later copy onto itself](a-failed-change-of-tags-returns.md) | fixed |
| [A virtual host in another case, or with a final dot, acts on another bucket](a-host-in-another-spelling.md) | fixed |
| [A bucket that was recovered and removed again comes back](a-late-revival-undoes-a-removal.md) | fixed |
| [After a rebuild, a disk that has left erases the only record of a put](a-leaver-erases-the-only-record-of-a-put.md) | fixed |
| [A member of etcd that is left over hides that the others were restored](a-left-over-member-hides-a-restore.md) | fixed |
| [A listing shows a new part, and the object is then made of the old one](a-listed-part-is-undone.md) | fixed |
| [A failed put is shown, and then the old value comes back](a-put-is-shown-and-then-made-void.md) | fixed |
| [A delete is told that its bucket does not exist, though it has deleted the object](a-refused-delete-has-happened.md) | fixed |
| [Members go on serving old values after they have learned that their registry was restored](a-restored-registry-bears-members-out.md) | fixed |
| [A registry that is restored together with machines is believed, and old values are served](a-restored-registry-is-believed.md) | fixed |
| [A failed put that a second restore brings back undoes an acknowledged conditional write](a-second-restore-brings-a-failed-put-back.md) | fixed |
| [A disk that serves through a rebuild votes before it has told of a removed bucket](a-serving-disk-votes-before-it-recalls.md) | fixed |
| [After an overwrite through a node with a slow clock, the new value passes for the old](a-slow-clock-dates-an-overwrite.md) | fixed |
| [`check-disk` passes a disk with damaged parts or tags](check-disk-overlooks-parts-and-tags.md) | fixed |
| [ListParts shows an upload that has ended as open, with parts missing](list-parts-shows-an-ended-upload.md) | fixed |
| [Old tags are served from a partition that comes into doubt during the read](old-tags-from-a-doubted-partition.md) | fixed |
| [A restored disk drops its tombstones before it has caught up, and deleted values return](restored-disk-drops-tombstones.md) | fixed |
| [`status` shows a disk that refuses puts as 73% used](status-understates-how-full-a-disk-is.md) | fixed |
| [`accept-survivors` gives up writes that are on attached disks](survivors-accepted-beside-attached-disks.md) | fixed |
| [A bucket is removed on what a newcomer said of its dates before it joined](a-newcomer-answers-for-dates.md) | fixed |
| [A value comes back after its delete, when the floor stops between two epochs](value-returns-after-a-failed-delete.md) | fixed |
| [`status` says that no disk is up while healthy disks are handing over](wrong-advice-during-a-rebuild.md) | fixed |
| [A download that is resumed with a date in `If-Range` is a mix of two objects](if-range-with-a-date-mixes-two-objects.md) | fixed |
| [Some unusual requests are neither honoured nor rightly refused](unusual-requests-are-half-honoured.md) | fixed |
| [A repeated completion succeeds though its checksums are false](a-repeated-completion-has-unchecked-claims.md) | fixed |
| [A large put fails if its members all move before the commit](a-streamed-body-is-left-behind.md) | fixed |
| [A conditional write or a change of tags that got 507 is carried out minutes later](a-claim-outlives-its-507.md) | fixed |
| [A misspelled part is left out of its object, and three more unusual requests](elements-under-the-root-are-skipped.md) | fixed |
| [A node that is cut off says that a removed bucket exists, and that a public one is private](a-cut-off-node-speaks-for-a-bucket.md) | fixed |
| [Empty headers and a form's second file are passed over, and some harmless requests are refused](empty-headers-and-second-files.md) | fixed |
| [A batch of which every delete fails gets 200](a-batch-that-fails-whole-gets-200.md) | fixed |
| [A batch of deletes gets `SlowDown` though some may take effect](a-batch-in-doubt-gets-slow-down.md) | fixed |
| [A bucket that was made again gets 404 from a node that was paused](a-bucket-that-was-made-again-is-denied.md) | fixed |
| [`copy_cluster.py` says "0 failed" after leaving out versions and locks](a-copy-of-a-cluster-drops-versions.md) | fixed |
| [While versioning is suspended, a copy of the null version onto its key is answered about the current version](a-copy-of-the-null-version-reads-the-current-one.md) | fixed |
| [A failed put covers a later conditional put if it is handed over while fewer than two members vote](a-failed-put-is-handed-over-without-a-quorum.md) | fixed |
| [After the marker `null`, a listing repeats newer versions](a-null-marker-repeats-versions.md) | fixed |
| [A put is dated before the conditional put that it replaces](a-put-is-dated-before-a-conditional-put.md) | fixed |
| [A digest that is spoilt in memory outlasts restarts](a-spoilt-digest-outlasts-restarts.md) | fixed |
| [A dead drive in an idle cluster passes for a good copy](an-idle-dead-drive-passes-for-a-copy.md) | fixed |
| [A command with a misnamed field does the widest thing](commands-ignore-unknown-fields.md) | fixed |
| [A disk reads as drained before it has handed over](drained-is-said-too-early.md) | fixed |
| [`forget` says that it failed, if the node reports meanwhile](forget-races-a-report.md) | fixed |
| [`locate` says that no disk has an object of a versioned bucket](locate-ignores-versions.md) | fixed |
| [`safe-to-stop` approves a stop after which every put fails](safe-to-stop-ignores-cuts-and-a-full-registry.md) | fixed |
| [`setup` misreads addresses and zones, and replaces missing secrets](setup-misreads-its-input.md) | fixed |
| [A put that races the removal of its bucket brings the bucket back](a-failed-put-brings-a-removed-bucket-back.md) | fixed |
| [A presumed floor counts as passed on though no member has noted it](a-presumed-floor-is-passed-to-nobody.md) | fixed |
| [A retired disk brings deleted objects back once a partition has lost all its settled members](a-retired-disk-undoes-deletes.md) | fixed |
| [One old disk brings a removed bucket back](one-old-disk-brings-a-removed-bucket-back.md) | fixed |
| [A rebuild brings back a bucket that was removed while a node was down](a-rebuild-brings-a-removed-bucket-back.md) | fixed |
| [A restored disk's round waits for the third member](a-round-waits-for-the-third-member.md) | fixed |
| [AWS CLI 2 exits with 0 when a failed copy's connection is cut](a-cut-copy-misleads-the-aws-cli.md) | fixed |
| [A null version that lands late is shown as current](a-late-null-version-is-shown-as-current.md) | fixed |
| [A `put-back` that fails leaves an old version current, and says that it left the key](put-back-leaves-an-old-version-current.md) | fixed |
| [`put-back` undoes later puts and deletes](put-back-undoes-later-writes.md) | fixed |
| [After clocks that were long ahead are put right, a node that is still ahead gives wrong dates](the-last-wrong-clock-decides-dates.md) | fixed |
| [One clock that is ahead, with a node away, makes a default retention last for years](one-of-two-clocks-locks-for-years.md) | fixed |
| [One wrong clock counts twice while a partition moves within its node](one-clock-counts-twice-in-a-move.md) | fixed |
| [Clocks that leap ahead prolong a default retention by as much](a-few-clocks-ahead-prolong-a-retention.md) | fixed |
| [`admin keys` leaves out a key that still works](admin-keys-shows-an-old-map.md) | fixed |
| [Health probes hide the restore of a young snapshot of etcd](health-probes-hide-a-restore-of-etcd.md) | **partly fixed**, and the rest cannot be |
| [`setup` founds a cluster on misread addresses and columns](setup-misreads-its-list.md) | fixed |
| [`safe-to-stop` says "safe" if it cannot place a member of etcd](safe-to-stop-cannot-place-a-member.md) | fixed |
| [With `--never-restored`, a disk keeps its vote though its last put and that put's note are gone](a-kept-vote-outlasts-a-lost-note.md) | fixed |
| [A disk that is taken back after it seemed blank revives a removed bucket](a-disk-that-is-taken-back-revives-a-bucket.md) | fixed |
| [Empty keys and keys with a zero byte break listings and expiry](names-are-checked-in-some-places.md) | fixed |
| [Our nginx file inherits `gzip on`, and true conditions get 412](nginx-compresses-objects.md) | fixed |
| [`put-back` covers a delete marker that is written during its run](put-back-covers-a-concurrent-marker.md) | fixed |
| [A failed put appears after a delete by id if it is handed over in a roll call](a-failed-put-is-handed-over-in-a-roll-call.md) | fixed |
| [A listing cannot go on from a page that ends on the empty key](a-page-ends-on-the-empty-key.md) | fixed |
| [A paged listing of uploads skips an ordinary key after an old one with a zero byte](an-old-zero-key-hides-uploads.md) | fixed |
| [`disputes` and `settle-disputes` succeed while disks are away](disputes-on-absent-disks-are-passed-over.md) | fixed |
| [The checker of versions gives up on many failed deletes](failed-deletes-tangle-the-checker.md) | fixed |
| [Restores that healed long ago let a restart undo the removal of a bucket](healed-restores-undo-a-removal.md) | fixed |
| [`put-back` fills another tenant's bucket of the same name](put-back-fills-anothers-bucket.md) | fixed |
| [`put-back` makes an old version current if the newest was damaged](put-back-hides-a-damaged-newest-version.md) | fixed |
| [`put-back` never names a delete, if its key needs a flag](put-back-never-names-a-delete.md) | fixed |
| [An import swaps a marker and the put that it raced](an-import-swaps-a-marker-and-a-put.md) | fixed |
| [A lone read misses a failed put that was spread](a-lone-read-misses-a-failed-put-that-was-spread.md) | **open** |

## Hangs, crashes, and healing that never ends

| Bug | Status |
|---|---|
| [A reader's marks void its own reads](a-reader-voids-its-own-lone-listing.md) | fixed |
| [A listing spends its time on the trial of a blocked partition](a-listing-spends-its-time-on-a-trial.md) | fixed |
| [A node crashes if a disk is removed while a read waits](a-read-asks-a-removed-disk.md) | fixed |
| [A node is "safe to stop" before a restarted peer can serve conditional writes](safe-to-stop-before-a-comparison.md) | open |
| [A long copy is answered with no version ids](a-long-copy-names-no-version.md) | open |
| [Writes never settle on a member that cannot reach one of its peers](writes-never-settle-across-a-cut-link.md) | open |
| [A completion counts twice against the quota](a-completion-counts-twice.md) | open |
| [With etcd down, a key whose put was abandoned takes no conditional write](an-abandoned-put-needs-etcd.md) | open |
| [Conditional writes fail if one node dies during a drain or after a disk is added](a-node-dies-during-a-move.md) | open |
| [A put that is refused for split clocks stops a delete by id](a-refused-put-stops-a-delete-by-id.md) | open |
| [A seal makes a listing read each stale key singly](a-seal-cuts-a-listings-repair-short.md) | fixed |
| [Each lone read waits for the same silent deputies](each-lone-read-waits-for-silent-deputies.md) | fixed |
| [Flash is not emptied if its label has rotted too](rotten-labels-stop-the-emptying-of-flash.md) | fixed |
| [rclone cannot upload a single file while etcd is down](a-repeated-create-bucket-needs-etcd.md) | fixed |
| [A backup of a well-filled cluster cannot be restored onto disks of the same size](a-backup-does-not-fit-its-own-disks.md) | open |
| [With three nodes, a rebuild that cannot end does not stop at 90%](three-nodes-overrun-the-stop.md) | open |
| [Two lost nodes return to a well-filled cluster, and can be neither used nor replaced](lost-disks-return-to-a-full-cluster.md) | open |
| [A peer's old count has a node given up early](a-peers-old-count-gives-a-node-up-early.md) | fixed |
| [`status` through a node that is cut off advises giving up its healthy peers](a-cut-off-node-advises-giving-up-its-peers.md) | fixed |
| [A version does not expire beneath a `null` version that keeps being replaced](a-version-outstays-beneath-null.md) | **open** |
| [One bad sector whose reads fail slowly stops a well-filled disk's writes](a-slow-bad-sector-holds-up-collection.md) | **open** |
| [Two messages advise a `restore-settings` that cannot help](wrong-advice-about-restore-settings.md) | fixed |
| [A drive inherits the size of one whose `add` failed](a-failed-add-leaves-its-size.md) | fixed |
| [After failed `add`s at its founding, a cluster that has never had a write is in doubt](a-failed-first-add-casts-a-doubt.md) | fixed |
| [nginx refuses puts with long tags or much metadata](nginx-refuses-long-headers.md) | fixed |
| [`s3cmd multipart` never ends with over 1,000 open uploads](a-misspelt-marker-is-ignored.md) | fixed |
| [A renewal with a damaged later certificate is taken up](a-damaged-chain-is-taken-up.md) | fixed |
| [Behind nginx, Go's SDK 1 cannot repeat a large put](nginx-drops-a-signed-expect.md) | fixed |
| [A get beneath a deleted version waits for the flush of a newer one](a-get-beneath-a-deleted-version-waits.md) | **open** |
| [A download that is read very slowly is cut off](a-slow-reader-is-cut-off.md) | fixed |
| [Clients that pause in mid-put make a healthy disk refuse everybody](paused-puts-stall-a-disk.md) | fixed |
| [A write that waits for its bucket to reopen stops its node from saving the map, for ever](a-waiting-write-holds-the-archive.md) | fixed |
| [`accept-survivors` is refused for as long as `replace` keeps being tried on a damaged disk](a-damaged-disk-is-examined-twice.md) | fixed |
| [A rebuild waits in silence if the only disks that could take it are draining](a-rebuild-waits-for-draining-disks.md) | fixed |
| [A last disk serves nothing until the other two are declared lost](a-survivor-that-is-alone.md) | **partly fixed** |
| [A restored disk never gets its turn to hand over](a-hand-over-never-gets-its-turn.md) | fixed |
| [On slow disks, each seal undoes a pass of settling](a-seal-undoes-a-pass-of-settling.md) | fixed |
| [An old copy does not mend an object that was given tags and then written again](an-old-copy-does-not-mend-a-rewritten-object.md) | fixed |
| [A last disk that has missed some writes gives errors for all its keys](a-survivor-that-is-behind.md) | **open** |
| [A rebuild puts empty partitions in doubt, though no disk has lost anything](an-empty-partition-seems-to-have-been-left.md) | **partly fixed** |
| [A partition gives errors with one node away while a move is not ratified](errors-until-a-move-is-ratified.md) | **partly fixed** |
| [Puts are refused for a while after a node returns to a small, well-filled cluster](no-room-after-a-node-returns.md) | **partly fixed** |
| [Partitions stay at one copy while others get their third](third-copies-take-the-room-of-second-ones.md) | **partly fixed** |
| [A restart of another node lifts the stop of a rebuild](a-restart-lifts-the-stop-of-a-rebuild.md) | fixed |
| [Scraps wait for a seal that nobody asks for](scraps-wait-for-a-seal.md) | fixed |
| [A rebuild underrates what is stored, and fills disks beyond its limits](a-rebuild-underrates-what-is-stored.md) | **open** |
| [Overloaded and short of processors, a node serves gets and almost no large puts](puts-starve-on-a-node-short-of-processors.md) | fixed |
| [Copies that wait for a silent source make a healthy disk refuse every request](waiting-copies-stall-a-disk.md) | **open** |
| [A long put that fills the disks gets 503, and not 507](a-full-disk-passes-for-an-absent-one.md) | fixed |
| [A forged version stops a node](a-forged-step-stops-a-node.md) | fixed |
| [Each node leaks a watch in etcd for every ten quiet seconds](watches-pile-up-in-etcd.md) | fixed |
| [A node on a starved machine serves almost nothing in a flood](a-starved-node-collapses-in-a-flood.md) | **open** |
| [On very slow disks a node lets the whole crowd in between two batches, or refuses all of it](shedding-lapses-between-batches.md) | **partly fixed** |
| [A disk that is too full to catch up gives errors with one node away](too-full-to-catch-up.md) | **partly fixed** |
| [Changing a long object's tags keeps a catch-up or a rebuild from ending](tags-starve-a-copy.md) | **partly fixed** |
| [A full disk of tiny objects that is emptied stays full for good](an-emptied-disk-stays-full.md) | fixed |
| [A full disk cannot take a long copy that only replaces as many bytes](no-room-to-replace-a-long-object.md) | fixed |
| [Two healthy members serve nothing while the third and the registry are both down](two-members-and-no-registry.md) | **open** |
| [A node that cannot write its `state_dir`, or reach its peers, stops rebuilds and drains](a-broken-node-stops-healing.md) | fixed |
| [After a node returns, a listing with a delimiter is silent for minutes](a-listing-takes-a-round-for-each-stale-key.md) | fixed |
| [With `--tls`, a node that has moved keeps the certificate for its old address](a-moved-node-keeps-its-certificate.md) | fixed |
| [A large completion on tight disks, just after a node has died, leaves every put and the abort with 507](a-completion-wedges-tight-disks.md) | fixed |
| [A flood of downloads or copies takes a node over its memory for clients](a-flood-of-downloads-overshoots.md) | fixed |
| [Under load, a lost disk's hand-over begins again and again](a-hand-over-begins-again-and-again.md) | fixed |
| [A lost disk never finishes its hand-over, so `accept-survivors` is refused for ever](a-hidden-tombstone-stalls-a-hand-over.md) | fixed |
| [A disk that hangs counts as up for ever, and is never rebuilt](a-hung-disk-counts-as-up.md) | fixed |
| [A hung disk stalls the hand-over of leftovers, and with it its own rebuild](a-hung-disk-stalls-the-hand-over.md) | fixed |
| [The last report of a dead node undoes `give-up`](a-last-report-undoes-give-up.md) | fixed |
| [A drive that appears late is never opened, and `dev` with a lost registry writes no `cluster.json`](a-late-drive-and-dev-without-a-registry.md) | fixed |
| [A long get fails after 20 s if its source is cut off just as its key is overwritten](a-long-get-loses-its-source-and-its-version.md) | fixed |
| [A lost disk with a removed bucket's tombstone and its restored members wait for each other](a-lost-disk-and-a-round-wait-for-each-other.md) | fixed |
| [A node that has moved exits with a false "is running at"](a-moved-node-takes-a-restore-for-a-twin.md) | fixed |
| [Puts fail for a moment after a nearly full member has returned](a-nearly-full-member-is-not-asked.md) | fixed |
| [The registry cannot be rebuilt if two histories gave one node different ids](a-node-with-two-ids-blocks-a-rebuild.md) | fixed |
| [`rebuild-registry` overwrites another cluster's registry](a-rebuild-overwrites-another-cluster.md) | fixed |
| [A rebuild with too little room goes past 95%, and puts are refused](a-rebuild-takes-the-clients-room.md) | fixed |
| [A rebuild or a drain waits for ever for one full disk, though others have room](a-rebuild-waits-for-a-full-disk.md) | fixed |
| [A rebuild or a repair waits ten quorum timeouts for a member that has been given up](a-rebuild-waits-for-a-member-that-was-given-up.md) | fixed |
| [A repair whose read was lost waits ten times the quorum timeout, and the disk's other repairs wait behind it](a-repair-waits-for-a-lost-read.md) | fixed |
| [A part that is sent again makes a completion hang, for minutes if it is large](a-repeated-part-hangs-a-completion.md) | fixed |
| [After one start on blank drives, a restore never ends](a-restore-after-blank-drives.md) | fixed |
| [A restore never ends if drives were replaced since the backup](a-restore-after-drives-were-replaced.md) | fixed |
| [A restored disk never catches up, as a key that it must hand over waits for it](a-restored-disk-waits-for-itself.md) | fixed |
| [A node never answers a roll call while somebody keeps offering it a drive that it cannot use](a-roll-call-in-step-with-an-operator.md) | fixed |
| [A streamed put that begins just after a move has ended fails if one node is away](a-streamed-put-misses-a-ratification.md) | fixed |
| [During a restore the next step is not named, or the advice gives up healthy disks](advice-that-misleads-an-operator.md) | fixed |
| [`accept-survivors` says that it has accepted, and the partition is in doubt again at once](an-acceptance-is-undone-by-a-round.md) | fixed |
| [A node freezes while nobody reads its log](blocked-log.md) | fixed |
| [Conditional writes of two unrelated keys make each other fail](conditional-writes-of-two-keys-collide.md) | fixed |
| [Deletes of absent keys use up the headroom, and after a power cut keys can be neither read nor deleted](deletes-of-absent-keys-fill-the-headroom.md) | **partly fixed** |
| [The embedded registry stops for good after its disk was full](embedded-registry-stops.md) | fixed |
| [With etcd over its quota `status` says "whole", and healthy disks are given up afterwards](etcd-over-its-quota.md) | fixed |
| [Once every node has a new address, no command works](every-node-at-a-new-address.md) | fixed |
| [An overloaded node closes connections where it should answer `SlowDown`](evicted-without-an-answer.md) | fixed |
| [A lost disk whose reads all fail is waited for without end](failing-lost-disk-is-waited-for.md) | fixed |
| [A rack that has lost most of its nodes leaves partitions at two copies](most-of-a-rack.md) | fixed |
| [On well-filled disks, moves wait for each other for ever](moves-wait-for-each-other.md) | fixed |
| [The members wait for ever for a lost disk that was overwritten before it had handed over](a-lost-disk-is-overwritten-while-it-hands-over.md) | fixed |
| [One id on two drives of a node stops the roll call](one-id-on-two-drives.md) | fixed |
| [Overloaded with objects of about 1 MiB, a node serves almost nothing, and blames its replicas](overload-with-large-objects.md) | fixed |
| [A node with no disks aborts when given one, and three bad settings pass](settings-that-crash-a-node.md) | fixed |
| [A signal ends a node with nothing in its log, and SIGHUP is one of them](silent-death.md) | fixed |
| [A slow get is cut off when its key is overwritten](slow-get-cut-off-by-an-overwrite.md) | fixed |
| [On a nearly full disk small puts starve a large write, so that no flush ends and memory grows without bound](small-puts-starve-a-large-write.md) | fixed |
| [Four steps of the guide do not work as written](steps-of-the-guide-that-did-not-work.md) | fixed |
| [Stopping all nodes at once cuts short the requests under way](stopping-together.md) | fixed |
| [Tags fill disks beyond their capacity, and after a restart keys can be neither read nor deleted](tags-overfill-disks.md) | fixed |
| [Reading the tags of a salvaged value never ends](tags-of-a-salvaged-value-loop.md) | fixed |
| [`status` does not say which lost disk the members are waiting for](the-awaited-disk-is-not-named.md) | fixed |
| [The scrub starts again whenever a disk is opened, and is too slow for a full one](the-scrub-never-reaches-the-end.md) | fixed |
| [`cairn admin scrub` starts nothing while a pass is under way](a-scrub-during-a-scrub.md) | fixed |
| [Moves that cannot be ratified keep members from catching up](unratified-moves-block-catching-up.md) | fixed |
| [While a partition moves, a request waits for a silent member that it could do without](waiting-for-a-silent-member-during-a-move.md) | fixed |
| [Conditional writes, completions and aborts get 503 in a whole cluster with no fault](writes-that-read-first-fail-with-no-fault.md) | fixed |
| [After many puts were shed, conditional writes fail with one node away](shed-puts-empty-the-table.md) | fixed |
| [An object's room is counted three times if its coordinator dies just after completing it](a-completed-upload-is-counted-thrice.md) | fixed |
| [A bucket that comes back with an unfinished claim cannot be emptied](a-bucket-that-comes-back-with-a-claim-cannot-be-emptied.md) | fixed |
| [A damaged current object expires](a-damaged-object-expires.md) | fixed |
| [A reset connection or an expired certificate passes for a restart of etcd](a-failed-look-at-etcd-passes-for-a-restart.md) | fixed |
| [Nodes that use TLS never reach etcd again after its hung machine is reset](a-hung-handshake-with-etcd.md) | fixed |
| [On a mirror of etcd there is never a controller](a-mirrored-etcd-has-no-controller.md) | fixed |
| [A round waits for a source whose process has ended](a-round-waits-for-a-source-that-has-reopened.md) | fixed |
| [After a split, one replica alone serves none of its settled keys](a-split-unsettles-every-key.md) | fixed |
| [After etcd is recovered onto one member, a node that restarts opens no disk](etcd-on-one-member-is-never-used.md) | fixed |
| [Behind nginx, one paused node stops all clients for a minute](nginx-holds-everybody-for-a-paused-node.md) | fixed |
| [One voter that missed a vote makes a put wait for a second](one-voter-makes-a-put-wait-a-second.md) | **partly fixed** |
| [Puts fail while a nearly full disk is away, though the other two have room](puts-fail-while-a-nearly-full-disk-is-away.md) | fixed |
| [Short ranged gets make the memory cache take many times `cache_size`](ranged-gets-overfill-the-memory-cache.md) | fixed |
| [A replaced machine takes its name back while its successor is away](a-replaced-machine-takes-its-name-back.md) | fixed |
| [Bad sectors in free space keep a disk from opening after a crash](a-scratch-in-free-space-closes-the-disk.md) | fixed |
| [A running node whose disk has died counts against the majority](an-emptied-node-counts-as-away.md) | fixed |
| [Through nginx, an upload that outlasts its link gets 403](a-slow-upload-through-nginx-outlives-its-signature.md) | fixed |
| [A new cluster does not serve if `first_nodes` is half of the listed nodes or fewer](too-few-first-nodes.md) | fixed |
| [A bad leaf that is only read ahead is not rewritten](a-bad-leaf-that-is-read-ahead-is-not-rewritten.md) | fixed |
| [One weak sector stops garbage collection, and so all writes](a-weak-sector-stops-garbage-collection.md) | fixed |
| [An idle drive that fails only writes passes for a copy](an-idle-drive-that-fails-only-writes.md) | fixed |
| [Only the controller's `status` has the registry's warnings](only-one-node-warns-of-the-registry.md) | fixed |
| [A proxy passes for a member that etcd has lost](proxies-pass-for-lost-members-of-etcd.md) | fixed |
| [An etcd that is full is said to be out of reach](a-full-etcd-is-called-unreachable.md) | fixed |
| [Stray marks in the list of hosts make a second zone of one rack](stray-marks-make-a-second-zone.md) | fixed |
| [Keys never settle if each pass meets a new epoch](a-new-epoch-voids-a-whole-pass.md) | fixed |
| [A drained node whose drive is pulled counts as away](a-drained-node-with-no-drive-counts-as-away.md) | fixed |
| [A delete by id starves on slow drives](a-delete-by-id-starves-on-slow-drives.md) | **partly fixed** |
| [A clock that is behind keeps versions whose retention has ended](a-slow-clock-keeps-unlocked-versions.md) | fixed |
| [A backup of 0.1.0 makes every disk diverge, and the runbook forbade the remedy](a-backup-of-0-1-0-diverges.md) | **open** |
| [A cluster with no controller reads as whole](a-cluster-without-a-controller-is-whole.md) | fixed |
| [A controller that reaches no peer keeps its lease](a-cut-off-controller-keeps-its-lease.md) | fixed |
| [A repair that cannot succeed rewrites the disks for ever](a-hopeless-repair-rewrites-the-disks.md) | fixed |
| [Listings fail or hang while versions are deleted by id](a-listing-follows-deletes-by-id.md) | fixed |
| [A rebuild or move waits for the whole maintenance of its target](a-move-waits-for-a-maintenance.md) | fixed |
| [A long run of delete markers makes a prefix unlistable](a-page-reads-every-marker.md) | **open** |
| [A backup from just after growth is rebuilt with the map from before](a-rebuild-after-growth-takes-an-old-map.md) | fixed |
| [A restored backup cannot be listed, and a disputed version under a lock cannot be settled](a-restored-backup-cannot-be-listed.md) | **partly fixed** |
| [An `add` that fails or times out keeps a disk from rejoining](an-add-strands-a-disk.md) | fixed |
| [A running node swaps a valid certificate for an expired one](an-expired-certificate-replaces-a-good-one.md) | fixed |
| [An object that is too long for one member's extents is acknowledged](an-object-is-too-long-for-one-member.md) | **partly fixed** |
| [Each short outage of etcd starts `rebuild_after` anew](each-new-controller-starts-the-timer-anew.md) | fixed |
| [No alert fires for objects that are damaged on every disk, or for a full etcd](no-alert-for-lost-objects.md) | fixed |
| [No alert fires for disputed objects](disputes-raise-no-alert.md) | fixed |
| [Requests within every stated limit are refused](ordinary-requests-are-refused.md) | fixed |
| [`restore_folder.py` copies everything again on each run](restoring-a-folder-copies-again.md) | fixed |
| [`safe-to-stop` approves beside a drive that has just hung](safe-to-stop-beside-a-hung-drive.md) | fixed |
| [`safe-to-stop` approves of a stop that ends etcd's quorum](safe-to-stop-ends-etcds-quorum.md) | fixed |
| [`setup` takes `::ffff:10.0.0.1` and `10.0.0.1` for two machines](setup-takes-one-address-for-two.md) | fixed |
| [`status` blames lost writes for a divergence, and does not explain a damaged `settled.N`](status-gives-the-wrong-cause.md) | fixed |
| [`status` says to replace every disk on a full file system](status-says-to-replace-disks-on-a-full-file-system.md) | fixed |
| [Ten faults of the console](ten-faults-of-the-console.md) | fixed |
| [The console cannot undo a delete, and misreports a drain](the-console-cannot-undo-and-misreports-a-drain.md) | fixed |
| [The access log does not say what an admin token did](the-log-does-not-say-what-a-token-did.md) | fixed |
| [With two clocks in reach, a wrong one prolongs a maintenance](two-clocks-prolong-a-maintenance.md) | fixed |
| [Below feature level 3, one clock that is ahead and one node away stop all puts](one-clock-stops-puts-in-the-upgrade.md) | **open** |
| [All puts stop if the nodes start with clocks ahead that are then put right](a-start-with-clocks-ahead-stops-puts.md) | **open** |
| [A delete by id fails in a move within a node while a member is cut off](a-delete-by-id-fails-in-a-move-within-a-node.md) | **open** |
| [A running node swaps a valid certificate for one with a broken chain](a-broken-chain-replaces-a-good-certificate.md) | **partly fixed** |
| [A bucket that is named after the cluster's host stops requests by path](a-bucket-named-after-the-host-stops-requests.md) | fixed |
| [A renewed certificate that some clients refuse is taken up](renewed-certificates-lock-some-clients-out.md) | fixed |
| [A new admin token locks the runbook out, and a new secret splits the cluster](a-new-admin-token-locks-the-runbook-out.md) | fixed |
| [A completion with too many chunks for one member is acknowledged](a-completion-has-too-many-chunks-for-one-member.md) | fixed |
| [A lone survivor that crashes serves nothing, even with `--never-restored`](a-crashed-survivor-that-is-never-restored.md) | by design |
| [A new lifecycle rule waits for another bucket's whole pass](a-new-rule-waits-for-another-pass.md) | fixed |
| [One node's hung `state_dir` fails versioned claims through the others](a-hung-state-dir-fails-versioned-claims.md) | fixed |
| [A version outstays its rule while newer ones expire sooner](a-version-outstays-its-rule.md) | fixed |
| [After a restart, blank drives in half of the nodes fail every request](blank-drives-in-half-of-the-nodes.md) | fixed |
| [A rolling restart fails every put that spans the restarts of two of its members](a-rolling-restart-fails-long-puts.md) | fixed |
| [New buckets use up the headroom of full disks](buckets-fill-the-headroom.md) | fixed |
| [A controller that keeps restarting puts off a rebuild](a-restarting-controller-puts-off-a-rebuild.md) | fixed |
| [A rebuilt map brings back a maintenance that had ended](a-rebuilt-map-keeps-an-old-maintenance.md) | fixed |
| [An idle node that reaches only the registry is not given up](an-idle-node-that-is-cut-off-stays.md) | fixed |
| [Disks seem full for some seconds after a node is killed](disks-seem-full-after-a-kill.md) | **partly fixed** |
| [With one node away, failing conditional writes shut out aborts and completions](failing-conditions-shut-out-uploads.md) | fixed |
| [Full disks refuse most deletes in a versioned bucket](full-disks-refuse-delete-markers.md) | **partly fixed** |
| [Deletes that hide nothing use up the room that is kept for markers](spare-markers-take-the-room-of-others.md) | fixed |
| [On full disks, deletes with versioning fail while one node is away](markers-fail-with-a-node-away.md) | fixed |
| [Above 88% full, a restart fails puts if any bucket has versioning](a-restart-refuses-puts-for-markers.md) | fixed |
| [A copy whose client has hung up runs on, and its retry gets 507](a-hung-up-copy-holds-its-room.md) | fixed |
| [A node takes a disk that it has not written to for one with room](an-unheard-disk-counts-as-having-room.md) | **open** |
| [Gets that have hung up keep old versions, which take room](hung-up-gets-hold-room.md) | fixed |
| [`safe-to-stop` makes no trial write during an upgrade](no-trial-write-during-an-upgrade.md) | fixed |
| [One full disk refuses puts while the cluster is 85% full](one-full-disk-refuses-puts.md) | fixed |
| [`safe-to-stop` lets two of etcd's three members go](safe-to-stop-lets-two-members-of-etcd-go.md) | fixed |
| [`settle-disputes` asks for no room](settling-disputes-overfills-disks.md) | fixed |
| [Small puts time out in a surge onto full hard disks](small-puts-time-out-on-full-hard-disks.md) | **partly fixed** |
| [Slow downloads make idle hard disks shed other large gets](slow-downloads-make-hard-disks-shed.md) | fixed |
| [The flash cache does not serve objects whose parts are not multiples of 64 KiB](the-flash-cache-misses-odd-parts.md) | fixed |
| [`cairn_warnings` omits the warnings about a power cut](the-metric-omits-warnings-of-a-cold-start.md) | fixed |
| [The only node left serves nothing if no client has used it, or after a clean restart](the-only-node-left-finds-no-bucket.md) | fixed |
| [Waiting clients still hold up a start after a power cut](waiting-clients-still-hold-up-a-start.md) | **open** |
| [Writes never settle while a member that is not marked as behind is away](writes-never-settle-beside-an-unmarked-member.md) | fixed |
| [A cluster that its clients saturate is seldom whole](a-saturated-cluster-is-seldom-whole.md) | **open** |
| [A lost disk cannot hand over beside rot](a-lost-disk-cannot-hand-over-beside-rot.md) | fixed |

## Security

| Bug | Status |
|---|---|
| [The holder of a presigned URL changes how a browser treats the object](a-presigned-url-does-more-than-was-signed.md) | fixed |
| [A bucket at its quota can fill the cluster with empty uploads](uploads-pass-the-quota.md) | fixed |
| [Four small gaps in links and rights](small-gaps-in-rights.md) | fixed |
| [Three gaps in policies](three-gaps-in-policies.md) | fixed |
| [A page in one bucket can read another bucket's pages](pages-share-an-origin.md) | fixed |
| [A composite checksum and an unlisted bucket's ACL mislead S3's tools](two-answers-unlike-amazons.md) | fixed |
| [A move by s5cmd copies one object and deletes another](a-plus-in-a-copys-source.md) | fixed |
| [A key that creates and removes buckets makes the map grow without end](removed-buckets-add-up.md) | **partly fixed** |
| [A console link reads another owner's object after its bucket's name is reused](a-console-link-outlives-its-bucket.md) | fixed |
| [A right that was withdrawn returns when the registry and the nodes' folders are restored](a-withdrawn-right-returns.md) | fixed |
| [A bucket's owner fills etcd in two minutes, and then no key can be revoked](an-owner-fills-etcd.md) | fixed |
| [A node at a dead node's address is taken for both](calls-do-not-name-their-callee.md) | fixed |
| [Listings, and batches of deletes, take memory without bound](listings-take-memory-without-bound.md) | fixed |
| [A client's long changes of the map starve revocations](long-changes-starve-revocations.md) | fixed |
| [Names that collide in a hash stall gets in every bucket](names-that-collide-in-a-hash.md) | fixed |
| [Some requests are neither honoured nor refused](parts-of-a-request-are-passed-over.md) | fixed |
| [While a node sheds load, transfers whose clients have stopped keep all long ones out](stalled-bodies-keep-long-ones-out.md) | fixed |
| [Anybody can fill the log at 100 MiB a second](strangers-fill-the-log.md) | fixed |
| [Uploads that trickle, stop or hang up keep room from everybody else](uploads-keep-room-they-only-declared.md) | fixed |
| [A revoked key works through a node with an old map](a-lost-right-works-through-a-node-with-an-old-map.md) | fixed |
| [A policy that repeats a field loses part of its `Deny`](a-policy-loses-a-repeated-field.md) | fixed |
| [A key's holder writes a token that stalls a node, or fills its memory](a-self-made-token-passes-no-limit.md) | fixed |
| [A stranger exhausts a node's memory with slow requests to STS](a-slow-request-to-sts-pins-buffers.md) | fixed |
| [Three long heads of answers make nginx refuse everybody](long-heads-take-every-node-out-of-nginx.md) | fixed |
| [`/metrics` names buckets without the token](metrics-name-buckets-without-the-token.md) | fixed |
| [Requests do what a policy denies, beside their own action](requests-need-fewer-actions-than-they-use.md) | fixed |
| [With TLS, the limit on connections cuts off requests that are running](tls-limit-cuts-off-running-requests.md) | fixed |
| [A policy takes a list for an object](a-policy-takes-a-list-for-an-object.md) | fixed |
| [A Version 2 link honours conditions that it does not sign](a-version-2-link-carries-unsigned-conditions.md) | fixed |
| [One bucket's changes fail other buckets' conditional writes](one-buckets-changes-fail-other-buckets-writes.md) | fixed |
| [One key's overlapping changes slip past the lull, and starve others](overlapping-changes-slip-past-the-lull.md) | fixed |

## The checks themselves

| Bug | Status |
|---|---|
| [The oracle misses a lapsed put that a claim on another version has passed over](a-lapsed-put-is-passed-over-by-name.md) | fixed |
| [The oracle takes an older mode for a record of a newer one](the-oracle-takes-an-older-mode-for-a-record.md) | fixed |
| [The oracle misses the loss of a mode that was outdated first](the-oracle-misses-the-loss-of-an-outdated-mode.md) | fixed |
| [The oracle counts flushes to see whether a mode was lost](the-oracle-counts-flushes-to-see-a-lost-mode.md) | fixed |
| [The oracle misses rot between a start and an opening](the-oracle-misses-rot-between-a-start-and-an-opening.md) | fixed |
| [The oracle wants a lapsed version kept, if it was acknowledged](the-oracle-wants-a-lapsed-version-kept.md) | fixed |
| [The oracle wants a record flushed where there is no disk](the-oracle-wants-a-flush-with-no-disk.md) | fixed |
| [The simulated operator leaves a time that was accepted by a slow clock](a-time-accepted-by-a-slow-clock.md) | fixed |
| [The oracle cannot open a drive that its node can](the-oracle-cannot-open-what-a-node-can.md) | fixed |
| [A rotten version cannot be deleted beneath a failed write](a-rotten-version-beneath-a-failed-write.md) | fixed |
| [The oracle misses why a failed put is disputed above one that was sent again](the-oracle-misses-a-dispute-above-a-resent-put.md) | fixed |
| [The finale cannot remove a revived bucket that has been handed a late version](the-finale-leaves-a-late-version.md) | fixed |
| [The simulated operator leaves flash that cannot be read](the-operator-leaves-unreadable-flash.md) | fixed |
| [A removal of no bytes stays on flash](a-removal-of-no-bytes-stays-on-flash.md) | fixed |
| [The store's oracle hears only the last opening](the-oracle-hears-only-the-last-opening.md) | fixed |
| [The oracle forgets which member a failed put was waiting for](the-oracle-forgets-who-was-awaited.md) | fixed |
| [The oracle counts on a drive that its cache masks](the-oracle-counts-on-a-drive-that-its-cache-masks.md) | fixed |
| [The checker of versions does not finish some histories](a-history-that-the-checker-cannot-finish.md) | fixed |
| [The oracle fails a second try at a settled key that it never made](a-second-try-that-never-asks.md) | fixed |
| [The oracle takes a salvaged delete marker for a value](a-salvaged-marker-counts-as-a-value.md) | fixed |
| [The oracle counts a joining disk as a voter](a-joining-disk-counts-as-a-voter.md) | fixed |
| [A test of the cluster's secret races with settling](a-test-of-the-secret-races-with-settling.md) | fixed |
| [Two checks that had been made stricter failed sound runs](two-stricter-checks-fail-sound-runs.md) | fixed |
| [A sweep ends a scene's upload before its race begins](a-sweep-ends-a-scenes-upload.md) | fixed |
| [The simulator demands a feature level of which no record is left](a-level-is-demanded-after-every-record-is-lost.md) | fixed |
| [The cluster's oracle lets pass more than the three limits allow](oracle-excuses.md) | **partly fixed** |
| [The embedded registry cannot be opened again while a child process starts, and a test fails by chance](a-child-keeps-the-registrys-lock.md) | fixed |
| [A small step of etcd's clock counts as a restart, and can fail a test by chance](a-step-of-the-clock-ends-a-run.md) | fixed |
| [A scenario of the short audit fails now and then, as it forbids a doubt that is right](an-audit-scenario-forbids-a-right-doubt.md) | fixed |
| [After a crash of all, rounds left out peers that had opened, and a test could fail by chance](rounds-without-peers-that-have-opened.md) | fixed |
| [The simulator fails a run in which tags were replaced before they were stored, and then lost within a limit](the-oracle-finds-no-version-for-tags.md) | fixed |
| [The store's oracle knows no cause for damage when one fault takes a batch of moves and its echo](the-store-oracle-and-a-lost-batch-of-moves.md) | fixed |
| [A test's probe of the page cache fills it](a-probe-of-the-page-cache-fills-it.md) | fixed |
| [Two tests on real processes fail by chance](two-tests-race-a-poll.md) | fixed |
| [Three earlier fixes had no test](three-fixes-had-no-test.md) | fixed |
| [`cairn verify` passes a wrong 416 and a wrong ETag](verify-passes-wrong-answers.md) | fixed |
| [The simulator demands a feature level of which no trace is left](the-oracle-demands-a-level-that-nothing-remembers.md) | fixed |
| [The oracle expects a mode of a drive that never had it](the-oracle-expects-a-mode-of-a-drive-that-never-had-it.md) | fixed |
| [The oracle takes a voided put for an early expiry](the-oracle-takes-a-void-for-an-expiry.md) | fixed |
| [The oracle takes a note for the record of a roll-back, though the disk matches it](a-note-that-showed-no-loss.md) | fixed |
| [A scene counts on its dice to let a disk open](a-scene-counts-on-its-dice-to-open-a-disk.md) | fixed |
| [A platter that goes back alone is not always noticed](a-platter-goes-back-alone.md) | **open** |
| [A change of tags leaves the whole object to the flash](tags-leave-an-object-to-the-flash.md) | **open** |
| [Events wait for a dead owner, and nothing shows it](events-wait-for-a-dead-owner.md) | fixed |
| [A crash leaves a spare on flash](a-crash-leaves-a-spare-on-flash.md) | fixed |
| [The oracle misses a put under its first birth](the-oracle-misses-a-put-under-its-first-birth.md) | fixed |
| [A slow copy uncovers an expired key at the second site](a-slow-copy-uncovers-an-expired-key.md) | **partly fixed** |
| [The store's oracle forgets a batch that an opening has written](the-oracle-forgets-a-batch-of-the-opening.md) | fixed |
| [The floor passes an event that a search has only just found](the-floor-passes-what-a-search-has-just-found.md) | fixed |
| [The finale's two operators undo each other's work](the-finales-operators-undo-each-other.md) | fixed |
| [Lapses among many expiries stall the checker of versions](lapses-among-many-expiries-stall-the-checker.md) | fixed |
