# What the operator is told

`status` said "Whole" while requests failed or nothing could heal, and the metrics knew less than `status`. Each finding had its own way to the operator, and some had none.

## One way for every finding

A node puts what it knows in its report. `judge_cluster`, in `upkeep/report.rs`, turns the map and some reports into troubles and warnings. `status`, `/health/whole` and the console give it
every node's report. The metrics give it only their own node's, and the alerts take the highest.

| Option | Why not |
|---|---|
| The metrics ask every node too | A scrape of 1,000 nodes would make a million calls, and hang with any one of them. |
| New fields in the report | A new format, which waits for a feature level. The open bug assumed that this was needed. The report's texts serve, also among mixed releases. |

**No controller** is judged by counting reports that the registry has taken since it last named one. Time would also run through a pause or an outage of etcd, and raise a false trouble just as those end.

**Damage on every disk** pages by its duration. No node knows that the other copies are bad too, but damage that has a good copy is soon repaired.

## Certificates

A certificate is fit, for another host, or out of date, and a node never moves down that list. To refuse every flawed one would keep an expired certificate in place of one that serves clients who use another name.
A node does start with a flawed one: its peers need its disks, and its clock may be what is wrong. For the same reason it stays ready.

The dates are read with `yasna`, which `rcgen` already brings. `x509-parser` would have added several crates for two fields.

## `safe-to-stop`

Cairn cannot tell whether the operator means the process or the machine. It assumes the machine, as that mistake costs only an option, `--etcd-stays`, and the other an outage.

A trial write could be part of the watchdog's probe, or of each health check. The first would have every idle disk write every few seconds. The second would let anybody without the token make all disks flush.
So it is done once, when all else says that the stop is safe. It raises the disk's stamp, which a background job already does at any moment, so no new kind of write has to be proved harmless.

None of these options was measured: none is on a request's path.
