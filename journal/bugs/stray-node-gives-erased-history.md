# A lost node or a clone that ran on gave erased history, and several together still can (the rest is assumed)

**Found by** a review of the documents against the promises.

**How it showed.** A range's leader was cut off from the other nodes and declared lost, and then a key was erased. A client that still reached it was given the old value, even after that client had talked to the rest of the cluster.
`ebb erase` had said that no read gives the key. The original of a clone does the same. Call either a stray.

## It costs availability

Take a node N and a client that reaches only N, and two histories:

1. N is cut off, and the others do nothing.
2. N is cut off, and the others declare it lost, or admit its clone, and then erase a key.

N and its client have the same disk, clocks and messages in both. Up to release 0.4.0, N answered a read of the past in the first, and so in the second. It can refuse in the second only if it refuses in the first.

| Option | Verdict |
|---|---|
| A lease from the meta range alone | Every node would stop giving history while the meta range is down. |
| **A lease from the meta range or the range's own quorum, which an erasure waits out** | Chosen. It was first rejected for its cost, and since it rests on clocks. Once built, it failed only the two scenarios that demanded answers from a lone node. |
| The same lease, but hours long | Each erasure after a loss takes hours. So does each after a restart, which looks the same as a clone. |
| **Confirm each read of the past with a majority's echo** | Chosen too. It needs no clock. Any range's majority will do, so a range without its own still gives its history. |
| Never finish an erasure while a node is lost | One burnt disk would block erasures for good. It does nothing about clones. |
| **A fencing token that clients carry** | Chosen too. It covers every client whose history differs from the first one by word of the erasure. |

## The lease

A replica gives the past only if, within 5 s, the meta range has answered its node's report or a quorum of its range has answered a heartbeat. A node confirms no erasure for 6 s after it has restarted, or has heard that another is gone. By then no member has spoken to the stray for longer than its lease.

## The echo

A machine that is paused with its clocks wakes with its lease unspent, and with the lease alone it answered for 5 s more. So each answer about the past also waits until a majority of some range on the node has echoed a later packet. No member echoes a node that it knows to be gone. The lease remains for strays that are one range's majority, and are asked about another.

At first any neighbour's echo would do. An independent attempt to break that paused two machines of five with their clocks, declared them lost and erased a key. They woke cut off, echoed each other, and gave the value for 5 s, though they were no range's majority.
Asking the read's own range would have cost a ping for each set of voters, and the history of every range that is down. With three replicas, one ping still serves all the reads of a turn.
The first form also made a range's only voter wait for its learner, which may be down. It now waits for nobody.

A replica that an operator has trusted needs neither. At first that lasted for the node's life, and an independent attempt to break the fix got erased values from a node that had been trusted long before. It now ends once the range's other voters or the meta range have been heard.

**Cost.** A read of the past takes a round trip to the nearest neighbour, while its data is read. A node that reaches the majority of none of its ranges gives no history. That includes the last of three, until another is back, or it is restarted and trusted, or its ranges are recovered. An erasure just after a restart or a loss takes up to 7 s.

**What cannot be closed.** Strays that make up a range's quorum renew each other's leases. They look just like members in an outage of the meta range, and those must serve. `TestLostNodesThatRunOnTogetherGiveErasedHistory` is expected to fail. It takes a recovery on an operator's untrue word that they have stopped.

## The token

Each response says how many erasures its node knows to be hidden. A client sends the highest count that it has had, and a node that holds fewer erasures refuses the request as the wrong node. The client then goes elsewhere.

It counts hidden erasures, not recorded ones. Every member had those, so a member that is merely cut off refuses nobody. The price is that other clients learn a report later, which is about a second. The erasure's own answer has the count at once.
A node on an old disk refuses such clients until its first report is answered, and so for as long as the meta range is down. A cluster with no erasure sends no extra byte.

A stray does not shut itself down on a client's word, since any user could then stop any node.
HTTP and etcd callers carry no token.

**An old disk could not be trusted** under a first form of this, which refused every kind of request. Such a disk hears of the erasure only from the meta range, which may be waiting for that trust.
So only users' requests and the rows of a backup are refused. `TestOldDiskThatMissedAnErasureCanBeTrusted` shows it.

**Cost.** From cluster version 5, each request and answer of a cluster with erasures has three or four more bytes. If the whole cluster goes back to disks from before an erasure, clients that had heard of it must be restarted.

**A wrong guess.** I expected three lost nodes that restart together to give pinned history, since they elect a leader and a leader's record counts as complete. They do elect one, but it applies nothing in its term while the time is unknown. `TestLostNodesThatRestartTogetherGiveNoErasedHistory` keeps that so.

**Tests.** `TestLostNodeThatRunsOnGivesNoErasedData` and `TestErasureHoldsForAClientThatReachesTheOriginalOfAClone`. Both failed with a lease that the erasure did not wait out. `TestPausedLostNodeGivesNoErasedHistoryAsItWakes`, `TestTwoPausedLostNodesGiveNoErasedHistoryAsTheyWake`, `TestEchoesCountOnlyFromAMajorityOfOneRange` and `TestNodeThatWasOnceTrustedStopsGivingHistoryWhenCutOff` cover the rest.
`TestCutOffNodeServesNothingUnderAnExpiredPin` now leaves the node its neighbours' packets.
