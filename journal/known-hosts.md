# Serving only hosts that the cluster knows

**The problem.** A node guessed from the names of buckets whether a host was meant to name one. That [still overwrote objects](bugs/a-host-names-a-bucket-with-no-domain.md), and [refused right requests](bugs/a-bucket-named-after-the-host-stops-requests.md). Only the operator knows, so now the operator says, and any other dotted host gets 400.

These options were judged by reasoning. None but the chosen ones was built, and nothing was timed.

| Where the list lives | Why, or why not |
|---|---|
| Each node's file, read again when it changes | It needs no change of the map. But one name means editing every node, and nodes could disagree. |
| The names in a node's certificate | A wildcard would bring the bug back. Only `tls.host` counts. |
| **The map, and each disk's catalog** | One command holds on all nodes at once, and a restored registry cuts off no balancer. |

**The upgrade.** The map can hold no list below level 4, and level 4 must not begin without one.

| Option | Why, or why not |
|---|---|
| Keep `add-host` in each `state_dir` until the raise | A second store of the same list, which a node that is down misses. |
| Raise, and then list | The balancer is cut off in between, and for good if the command dies. |
| One change that does both | It would have to bypass the rule that a level is used only once ratified. |
| **Raise, list, and then say that the list is whole** | A cluster that was raised refuses nothing until that last change, and a repeat of the command resumes. A new cluster needs no such change. |

Nodes note a host only when its request succeeds, so a scanner adds nothing unless a bucket is public. They keep 256 and drop the least used. The note is in `state_dir`, or a restart before the raise would forget it.

**What it costs.** A host that has had no request since the upgrade, or only at a node that is down, is not named. The command's question says so. Until the raise no host is refused, not even those that the guess caught. The clients that it caught got only errors, so none of them was in use.
