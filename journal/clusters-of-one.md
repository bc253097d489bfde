# A cluster of one waits, or is marked

## The problem

A snapshot from when a cluster had one node could be restored after the cluster had grown, and [serve alone](bugs/sole-voter-serves-from-an-old-copy.md). Release 0.3.0 had four defences: a file that held its own time of creation, a search of `--join`, a search for news of later nodes, and calls to the first node four times a second, for ever.
Together they were 183 lines, and a disk snapshot behind a partition passed them all. Nothing that the node can observe tells the two cases apart, so someone has to say which it is.

## Options

| Option | Verdict |
|---|---|
| A flag of `ebb node` that lets it serve alone | A machine's snapshot brings back the flag with the folder, after the operator has dropped it in order to grow. |
| Mark every cluster of one, and clear the mark at the first join | A snapshot from before the join has the mark. |
| Mark for good by default, with a flag for clusters that may grow | Restarts stay unattended. But someone who starts with one node finds out only later that the choice cannot be undone. |
| **Wait by default, and mark for good on request** | A restart needs one command, which the log, status and every error name. The mistake can be put right at any time. |

The mark is a setting in the meta range, and not part of the node's identity. One transaction then decides between marking and a join, `ebb settings` can mark a cluster that exists, and the node already keeps the settings on disk.

`ebb dev` is its cluster's operator, and lists every node that it has started. It trusts the first node if that knows of them all and reaches them. Marking would have ended `ebb dev --nodes 3` on a folder that began with one, and left the folders of earlier releases waiting.

## What it costs

An existing cluster of one waits at its first start on this build. A node that crashes while its cluster grows waits too, if any range has yet to gain a second voter; before, it went on once every node had answered. Keeping that would have kept the search for news.
A node that was joined by hand to a folder of `ebb dev` is unknown to that command, which can then trust an old copy.

Scripts that restart a cluster of one in order to copy its folder now need `ebb nodes trust 1` in their set-up. With that one line added, those that restore the copy after growth all pass: behind a partition, first after a full stop, and at a new address with and without `--join`.
