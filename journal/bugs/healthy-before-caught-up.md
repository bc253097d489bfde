# Status was healthy while a node lacked whole ranges

**Found by** an independent model's test of suspected bugs.

**How it showed.** Restoring three nodes in turn, and waiting for `ebb status --check` as the manual says, lost a range of 4,002 keys. A rolling restart stopped one. With 33 nodes the check passed while the node was off.

**Cause.** A voter counted as up if its node was live, and a node could speak only of the replicas that it had. Above 32 nodes nobody was asked at all, and the last three seconds' reports stood.

**Fix.** Only a range's leader knows who has what. It reports the voters that do not support it in their present life, or have not reached where its log ended when that support began (`Group.Behind`).
A range that is between leaders or half reported is a problem too, after half a second's patience. Status asks every node, at any size.

One round of reports is not enough. A node that is killed and started at once takes two seconds to answer, and its leaders have answered by then, still counting on its last life's promise.
So a node counts as starting until such promises have run out, and a clean verdict takes a second round, which begins after the first has shown that no node is starting.

A gate that a pin keeps shut gets ignored, and a held cluster version would shut it for the whole of a rolling upgrade. `--check` passes beside those and beside a wrong wall clock.

| Option | Why not |
|---|---|
| Compare each voter's match with the commit index | Under load a sound follower is always a little behind. What matters is that it has all that it ever had. |
| Keep the node "starting" until it has every range | It cannot know what it lacks until somebody tells it. |
| Wait for the next periodic reports in a large cluster | Up to two seconds a round, to save one second's worth of reports. |

**Tests.** `TestHealthyOnlyOnceARestoredNodeHasEveryRange`, `TestStatusAsksEveryNodeOfALargeCluster` and `TestPinDoesNotFailTheCheck`.

**Cost.** A healthy status makes every node report twice. A node is ready no sooner than 0.9 s after its start.

**During an upgrade it came back.** An independent model's test of the operator's tools saw the check pass after a second, while the upgraded node lacked a range of 450 MB. Leaders of the second release report nobody as behind,
and the verdict may be an old meta leader's. So below version 3 a restarted node speaks for itself, with a problem that old leaders pass on (`store/catch_up.go`). It lasts until each replica has closed a time of this life,
and no range has asked for a missing replica for 1.5 s. Comparing counts of replicas in the command would miss a replica that is there and far behind. The finder's script now waits 20 s, and nothing stalls.
`TestNodeSaysThatItIsBehindDuringAnUpgrade` shows it. Each step of an upgrade takes at least 1.5 s more.
