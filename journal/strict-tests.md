# Which tests had been weakened, and what became of each

**Problem.** A sample of 20 of the 644 commits from `32b9b05b` to `92e4fd0d` found tests that had been changed so that they passed. An independent reading went through that sample, and then through the changed and deleted lines of the older tests and checkers.

**Method.** Where it was cheap, the old form was run against today's code. Reading alone would have passed over the one new bug: the reason given for a wait sounded right, and three seeds of twelve showed [another](bugs/dead-relay-hid-a-sound-node.md).

## Put back, or made strict

| Change | Verdict | Now |
|---|---|---|
| `5302e30a` shrank the long search of gates. | The search was right, and its table too small. | Two calls and three faults again, in a table of 8 GiB. All 508,989,688 states hold, in 590 s on three cores. At that size, two fingerprints collide in 0.7% of runs. |
| `ea98801b` made three tests of recovery wait 30 s. | The wait hid a bug, which is fixed. | Each runs with and without it. |
| It also dropped the check that the meta range had no survivor. | That fails only if the spared node is one of the meta range's, as in 1 seed of 30. | The meta range must come from nothing in just the other cases. |
| It also dropped a planted fault, a large transaction that is renewed past a gap. | No reason was given. | It is back, and is caught. |
| `6320addc` let the starved write go unacknowledged if connections break. | The old test was wrong: it fails 4 seeds of 100, since the network can lose every answer. But the new one excused any failure. | A failure passes only if a node sent the acknowledgement in time, and no copy of it arrived. 100 seeds pass. |
| `2356c8c2` skipped the comparison with any preview that the record lacks. | Needed only for the rewinds that a restored cluster inherits, which its source's record judges. | Only those are skipped. |
| The checker let any later rewind excuse the refusal of a saved preview. | Too wide: it could be of other keys, or come after the refusal. | It must come in between, and share keys unless an undo is refused. 1,200 seeds pass with this and the row above. |
| `6c5aa1b9` moved a step of the clocks from during a full stop to before it, in a test of ages. | The old order still passes. | Both run. 60 seeds pass. |
| `TestWritesOutrunASnapshot` turned backlogs off. | It passes with them on too, as users have them. | Both run. 60 seeds pass. |

## Put back as expected failures

| Change | Verdict | Test |
|---|---|---|
| `6c5aa1b9` replaced the expected failure of an unnoticed revert among three nodes by a passing test among twelve. | Among three it still shows, in all of 60 seeds. [No fix is possible](bugs/revert-goes-unnoticed.md) that lets a range outlive one node. | `TestRevertBesideAPausedMachineGoesUnnoticed` |
| `a5236320` held load to 15% above the mean, and no longer to 15% below. | The old test fails. [The one fix that was tried](bugs/light-node-is-left-so.md) is worse. | `TestNodeWithTooLittleLoadIsLeftSo` |

## The old test was wrong, and its replacement stands

These were judged by reading, unless a run is named.

| Change | Why |
|---|---|
| `e1cc2bd7` let a write succeed if its range was moving. | That was too weak, and had already been replaced. Four nodes can be a quorum of the timekeepers, so the test waits until the range is on three, and then always demands the refusal. `d1a64944` had taken the longer workload back whole. |
| `31d7cb4d` pins the ledger during a set-up. | The set-up outlasted the window, so the rewind was rightly refused. The pin is released before the first check. |
| `7b2c4420` waits for every replica to collect. | A replica that still has the history may rightly answer from it. The wait has a limit, and the checks are the same. |
| `76381d99` dates a decision by its receipt. | The receipt is in the entry that commits the transaction. Without it the date was zero, which is before every release of a freeze. A true date also lets the checker catch such a transaction that is decided after a freeze was acknowledged. |
| `bbe38b08` zeroes only bytes that were written. | The old hole also wiped synced bytes between two writes, which is damage and no power cut. `TestNoFaultInOneSectorLosesAWriteSilently` covers damage, and torn sectors were added. |
| `fd4c6c38` waits only for leaders to have nothing to spare. | It sets the scene, and a node that leads nothing has no requests to give way to. The results are still demanded of every node. It passes 150 seeds. The old form failed 2 of 40 in another way, as its rewind's time left a window of 2 s. In one, a write had taken 1.9 s on the slow disks, and we did not find out why. |
| `4f8566b7` lets two followers commit what their leader has not synced. | The rule changed, with its model. The old test remains for a follower that has restarted, beside six planted faults. The tests of forged Raft messages went with the code that forged them. |
| Tests of the log's mark became tests of its slots, and the test of a census moved. | They make the same damage and the same demands. |
| The black-box test decommissions no node of three. | Its replicas would have nowhere to go. CI's clusters have five. |

## The product gave up an answer in order to be safe

The old tests demanded an answer that Ebb cannot know to be right. Their replacements demand the refusal. The old forms of the first three fail today, in all of eight seeds.

- Without a quorum of the timekeepers there are no writes. Two of five that are trusted only read. Tests that need half of the nodes off stop them in turn, and others stop them at once and demand refusals.
- One wrong clock beside a dead node of three leaves a doubt. It cannot be told from a paused pair, which used to accept wrong dates.
- A restarted node that is cut off refuses pinned reads, since its disk may be from before an erasure.
- A cluster of one waits at each start unless it is marked as a single node.

## Neither put back nor shown wrong

- `5b92902d`, `3b49256d` and `3e5aea90` give the black-box test quieter cores. Its limits and faults are the same, but its failures on crowded cores were put down to load without proof. This review had too few cores to try the old crowding.
- The expected failures for span deletes of releases 0.1.0 and 0.2.0 were deleted once such repairs [needed consent](old-history.md). That of a client without its cluster's id became a passing test of the wrong cluster.

## Left to other changes

- `7ccefa6c` skipped the HTTP caller that hangs up below four cores.
- `ac83f605` took the race detector from simulated clusters. A sample had suggested 3,000 s of CPU for both packages. A whole run on a crowded machine was stopped after 6,600 s. By then all of `node` and most of `sim` had passed, 562 tests in all, with no race.

## Where the newer tests are weak

An independent reading of the changes that the fixes made to tests found these gaps.

- The check that a restore's left-out times are refused takes the end of those times from the product. One that ended too early would pass the simulator.
- The planted fault "closing time without an echo" removes two guards, so the loss of only the first would go unseen.
- The black box cannot tell why a rewind was refused, so it accepts any refusal where the rule for counters allows one.
- The simulator confirms users and backups after every recovery, so it would miss a needless suspension.
- No test covers the guard that keeps a node of 0.4.0 from rewinding always-left keys for a client with a token. It was checked on real processes.

## Not reached

- Tests that were both added and loosened between the two commits, beyond the sample. The comparison was of the two ends, and not of each commit.
- Changes that only add lines to an old test, as a new wait or skip may.
- The tests of the console, the two HTTP clients, the commands' parsing, rights' rules and bulk loading, most of the drill, and the edits of planted faults that kept their names.
- Whether each test and planted fault that went with the notes, the hubs and the clusters of mixed releases has a successor.
- The eight [outdated scenarios](outdated-scenarios.md).
