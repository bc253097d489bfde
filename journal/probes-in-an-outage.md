# Probes in a long outage

**Problem.** [Credits](credits.md) replaced the client's rations, and that of probes went with the rest. But credits bind only a path that has a queue. So a client polled each leaderless range by itself, and a broken cluster was sent more than a sound one.
The expected-failure test showed 700 requests a second. It watched only seconds 3 to 6, which hid the worst. A probe's rests grew with its age, and a probe ends with its last caller. So calls with short deadlines never slowed it at all.

**Method.** The router's fake cluster, in virtual time. 100 ranges on three nodes have no leader, and each has one caller, who calls again after each timeout. These are requests a second, over a minute from second 5.

| | Calls of 0.3 s | Of 2 s | Of 10 s |
|---|---|---|---|
| Release 0.5.0, with a ration for each node, in 126 lines | 1,003 | 302 | 90 |
| Without it | 8,957 | 5,034 | 1,488 |
| Probes that are over a second old take turns | 8,957 | 151 | 32 |
| So do those of a range that has failed 40 rounds, in any probes | 1,000 | 151 | 106 |
| **And of one that has taken a turn before** (51 lines in all) | 1,000 | 151 | 32 |

What is left is one round for each new call, and one a second for all the ranges together. The last call ended within 0.6 s of the elections.

| Option | Outcome |
|---|---|
| One request that names many ranges | Exact, but a new form on the wire, which a client would have to know that each node accepts. Not built at first; see [below](#each-turn-asks-about-all). |
| One line of probes for the whole client, or for each node | Ranges that stay down keep the others waiting for a turn. With one line, `TestOutageHoldsUpNoRangeOfOtherReplicas` fails. |
| **One for each set of replicas** | Such ranges have a majority together or not at all. A leader for any of them wakes the line. |

A probe still takes its own rest first. At first the turn took its place, but then each election in a slow recovery would have woken all the other probes, with no rest.

**A wrong guess.** A failing route is looked up again after 80 rounds, which now took nine minutes. I first looked it up every 30 s of the outage. But each route that was found ended the outage, and the others began to count again, so 100 moved ranges took two minutes. It now goes by the clock.

**The price.** If a range regains its leader while others with the same replicas stay down, a call that has already waited over a second goes on waiting for its turn. A new call, or the probe's own timeout, finds the leader at once.

**A slow recovery paid that price too.** Each election ended the line, but the next line slowed to a turn a second within a few seconds, so later elections went unseen. Now a line that follows another keeps its turns 25 ms apart for 10 s.
In the fake cluster, half of 100 ranges return together and the rest one by one. These are the latest find, and the requests of the whole story.

| Elections apart | Before | After |
|---|---|---|
| 0.1 s | 3.6 s, 8,918 | 0.5 s, 9,771 |
| 0.5 s | 9.5 s, 9,430 | 1.1 s, 12,213 |
| 2 s | 10.0 s, 10,752 | 1.2 s, 20,009 |

Taking no turns at all for those 10 s was not built: ranges that keep losing their leaders would undo the ration.
A range that returns first and alone still waits up to 10 s, where release 0.5.0 found it within 0.3. On real processes, with up to 4,000 ranges and two nodes on one core, that never showed: ranges with the same replicas returned together.

## Each turn asks about all

This replaces the 10 s of quick turns, and removes the price. A turn's probe names the ids of the other ranges in its line, and a node adds one bit to its refusal: whether it has the lease of any. That ends the line, and each probe then looks for itself.
A node of release 0.5.0 would refuse the list. So a probe sends it only once an answer has shown cluster version 6.

No spacing of single questions could do it. One round a second for 100 ranges is 100 s for each, whatever the order.

| Option | Why not |
|---|---|
| A replica keeps a probe until there is a leader | A replica that is cut off would keep it while the others elect one. Held for 2 s, 100 ranges still send 50 requests a second. |
| A wide request | Each range would format a refusal, which is most of the flood's cost. |
| Refusals carry the routes of the node's latest elections | No gate is needed, but the awaited range can drop off the list, and every failover pays for the bytes. |
| Refusals carry a count of elections | Those of ranges that nobody awaits would wake the line. |

The same fake cluster, with one seed. These are the latest find, and the requests of the whole story.

| Ranges return | Quick turns for 10 s | Each turn asks about all | Neither, as at cluster version 5 |
|---|---|---|---|
| One by one, 20 s apart | 10.2 s, 160,472 | 3.5 s, 62,371 | 10.1 s, 61,450 |
| One by one, 17.3 s apart | 9.8 s, 155,824 | 1.1 s, 57,132 | 9.9 s, 55,627 |
| Half together, the rest 0.1 s apart | 0.5 s, 9,771 | 0.5 s, 11,323 | 2.0 s, 9,177 |
| The rest 0.5 s apart | 1.1 s, 12,213 | 0.9 s, 12,082 | 9.5 s, 9,140 |
| The rest 2 s apart | 1.2 s, 20,009 | 1.0 s, 14,013 | 8.1 s, 10,980 |

The last column was taken before the second correction below. A steady outage costs what it did: 1,000, 153 and 33 requests a second for calls of 0.3, 2 and 10 s.

**Two wrong guesses.** With the list alone the latest find was still 9.4 s. A turn went to the probe that had waited longest, which slept out the pause and ran out of time before it asked. So most turns of a long outage had never been sent.
I then sent the round first and paused after. Now probes that had only just asked took turns too, and `TestCallsThatTimeOutInAnOutageCostOneRoundEach` failed by 15 requests. The pause now counts from the probe's own last round.

**What is left.** Until the cluster is at version 6, or beyond the first 8,192 ranges of a line, a range can still be found 10 s late.
