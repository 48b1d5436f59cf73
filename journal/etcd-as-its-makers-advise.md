# etcd with separate ports, and under access control

An earlier study ran etcd 3.5.30 as its documents advise, and found two faults. That was not run again.

## Metrics on another port

With `--listen-client-http-urls`, the gRPC port has no `/metrics`. Each node that started then took etcd to have restarted, and with another node away, its keys failed.

| Option | Verdict |
|---|---|
| Tell restarts by gRPC alone: the Raft term, a lease, the cluster's id | [Measured earlier](bugs/a-restored-registry-is-believed.md): none sets a restart of all members apart from an election. |
| The ids that etcd gives to leases, which begin at the time when the process started | Not built. It rests on an undocumented layout and on clocks, and a mistake would hide a restore. |
| A watch that stays open | Not built. It tells a node that kept running, but not one that starts, which is the one that must know. |
| A setting, `registry.etcd_metrics` | Chosen. It also takes `--listen-metrics-urls`, which may be plain HTTP beside gRPC over TLS. |

A wrong list could name another etcd, whose processes outlast this one's restore. So a page now counts only if its `etcd_server_id` is in the list of members. `setup` refuses a list that shows too few members.
Without a list it only warns, as one URL or a proxy has always been accepted, and `status` repeats the warning. The page is now fetched with `hyper`.

## Compaction needs the role `root`

Since 3.4.42, 3.5.28 and 3.6.9, by the study. The refusal was logged at `debug`, and etcd filled up in silence. Now the controller logs a warning and puts it in its report, which makes it a trouble on every node.
A new controller compacts to revision 0 at once, which drops nothing and shows whether it may. Otherwise the trouble would vanish for a minute at each election.

By etcd's source, the first releases of 3.6 also keep `Maintenance/Status` for `root`, and that has the Raft index. A refusal there is a warning, and stops nothing.

## Not tested

No etcd later than 3.4.23 was to be had. The tests put a relay before each member, which speaks only gRPC and refuses chosen methods with `PermissionDenied`. That code was read in etcd's source.
