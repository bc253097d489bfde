# A job that repeats `init` started a second cluster, and a plain `init` still can (the rest is assumed)

**Found by** an independent test of the known faults, on real processes.

**How it showed.** Two nodes of three were off, and the third had a new disk. Discovery listed only that one. `ebb init --if-needed` started an empty cluster there, a saved key read as absent, and a new write was missing once the first cluster came back.

**Cause.** Empty disks say nothing of the nodes that are off. A person who types `ebb init` knows that the cluster is new. A job that runs at every deploy does not, and the manual called it safe.

**Fix.** `--if-needed` starts a cluster only when `--nodes` says how many nodes there are in all, and exactly so many answer with empty disks. Without `--nodes` it only succeeds on a cluster that exists. The Kubernetes job has left the folder that deploys apply, since its count would not follow `kubectl scale`.

| Option | Verdict |
|---|---|
| Refuse fewer than three nodes | Three replaced nodes of seven pass. |
| An expected cluster id | It is not known before the first run, which is the only one that should start anything. |
| Demand `--nodes` of a plain `init` too | It breaks every script for a new cluster, to guard a command whose whole meaning is that there is none yet. |

The first fix failed on a running cluster of 0.4.0, which refuses a field that it does not know. So the client now asks the node for its cluster first.

**A plain `init`** now also refuses if a host name in `--join` or `--endpoints` leads to only one or two nodes, unless it is given `--nodes` or `--single-node`. An independent test found that this at first refused `--endpoints :7100` too, which `TestOnlyANameOfOtherHostsIsTakenForDiscovery` now covers. Such a name may list only the nodes that run. An independent attempt found that the first guard looked only at `--join`. So behind a name it takes three new disks, with every other node off. With addresses, it takes a list that leaves out every node which has the data.

**Why the rest cannot be closed.** Take the nodes of a new cluster, and as many with new disks that are told only of each other, while the rest of an old cluster is off. Their disks, flags and messages are the same, and so is the command. It must start the first, so it starts the second.
Only the operator can tell them apart. A flag that was always demanded would be typed again with the rest of the command. When the old nodes return, a client that is given both refuses to choose.

**Cost.** One flag and one field. A job that made new clusters with `--if-needed` must add `--nodes`, as must a cluster of one or two behind a name.

**Tests.** `TestInitIfNeededStartsNoClusterOnSomeOfTheNodes`, `TestInitStartsNoSecondClusterOnTheFewNodesThatANameLists` and `TestNoDeployRunsInit`. `TestInitStartsASecondClusterOnANodeThatIsToldOfNoOther` is expected to fail.
