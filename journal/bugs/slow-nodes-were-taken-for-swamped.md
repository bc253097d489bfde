# Clients took slow or distant nodes for swamped

**Found by** reading [the pacer and the ration of probes](../swamped-nodes.md). Both took a late answer for a full network, and answers are late for other reasons too. No answer was wrong, but calls timed out at nodes that could have served them.

| On real nodes | Before those limits (`f6c091b2`) | With them | With the fix |
|---|---|---|---|
| 33 nodes, syncs of 120 ms on a range's three replicas, and 20 puts a second to it | 0 of 400 failed | 334 | 0 |
| 5 nodes that are 440 ms away, and a put to each of 100 ranges after a rest of 12 s | 0 of 100 failed | 79 | 0 |

One slow disk did not show it, since the other two replicas commit.

## The pacer

A client that mostly writes got only late answers from the leader, so it sent one call a second. A late answer is now followed by a greeting, at most once a second, and less often while the node stays late. If that meets no queue, late answers do not count for a second.
In one run of `BenchmarkHotKeysFillTheirNodesNetworks` on 33 nodes, 62 calls for other keys failed, against 28 without this. Neither had a failure before the stall.

## The ration

A round trip of over 400 ms always counted as late, so each node got one probe a second. But after ten idle seconds every write waits for a probe, to hear the time.

| Option | `TestFleetRecoversFromCongestion` | A distant client's 120 puts after a rest |
|---|---|---|
| Each probe that finds a leader earns two more (`f14a0df7`) | One seed: 26 s, and 131 failed calls | 10 failed |
| Ration a late node only while it names no leader | Three seeds: 19 to 23 s, and 1 failed call | 0.9 s |
| That and the next together (`74b84478`) | Seven seeds: 14 to 32 s, and one failed 4,224 calls | 0.9 s |
| **Compare a node only with its own quickest answer** | Seven seeds: 14 to 24 s, and no failure | 0.9 s |

I expected the two together to be best, as they cover more causes of lateness. But one helpful answer then frees every probe, which probably fills the network again.
Besides the last option, a prompt answer ends the ration at once, and the first round of a probe that only asks the time is free.

A node's quickest answer never aged, so a client whose path grew longer for good was still rationed in a failover. Now [a node that serves late earns probes](../quiet-clients-and-elections.md#a-long-path-is-not-a-queue), and a steady delay counts as distance.

**Tests.** `TestANodeThatIsSlowToCommitIsNotPaced`, `TestFailoverIsQuickOnceAClientsPathHasGrownLonger`, `TestFailoverIsQuickOnAnUnevenPathThatHasGrown`, `TestDistantClientWritesPromptlyAfterARest` and `TestDistantClientFollowsAFailover`.
