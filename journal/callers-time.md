# The time that callers are told

**Problem.** Every answer carried its node's own clock, and a caller kept the highest. That one number did two jobs: it carried causality from one range to the next, and it dated the caller's writes.
A node that is cut off can be far ahead of the rest. Its clock then [lengthened a write's life](bugs/write-dated-ahead-landed-on-a-repair.md), and [made healthy leaders refuse plain calls](bugs/put-refused-as-in-the-future.md).

| Option | Outcome |
|---|---|
| Refuse a date that is in the future | Not built. The write may arrive just as its date comes. |
| A node that feels cut off stops telling the time | Not built. It finds out by its own clock, so it is ahead by up to that timeout, and a rewind can fall in between. |
| Tell only covered time, in the one field | Not built. Feeds and reads would lose their clock whenever the timekeepers are down, and a write could be stamped below a version that its client had just read. |
| **Tell two times** | Chosen (`kv/route/dates.go`). The clock is a hint that a leader may correct. The date is a time that a quorum has reached. |

A covered time is below every write and rewind that has yet to begin. So "dated before the rewind" means "sent before the rewind", whatever any clock does.

**Keeping the date recent.** A refusal as too old waits for one round, so its date is always good enough for the next try. Other answers carry what the node knows.

| Tried | Outcome |
|---|---|
| Every node makes a round twice a second | `TestWritesGoOnBesideDeadNodes` failed on 36 nodes, with writes of 42 and 62 ms against a limit of 40. |
| Only the meta range's leader does, and its answers to reports spread the date. Others wait 2 s for that. | At first worse, at 110 and 309 ms. A node's first round, made before the first epoch opened, set its estimate of a round at 100 ms. Such a round no longer counts, and none is made before an epoch is open. The test passes. But `TestNobodyIsToldOfARewindBeforeItIsCovered`, which lets just one round through, then failed when that one was the leader's. |
| The leader makes no round, and takes the date from the clocks in the timekeepers' reports. A node makes a round only once its date is 3 s old. | Chosen. An idle cluster sends nothing more than before. |
| Rounds alone among three nodes | `TestSealIsNotForgottenWithATokenThatWasNeverUsed` lost its writes: a restarted node counts in echoes before it counts in rounds. There, a time that one neighbour has echoed is a quorum's too. |

**Changes that must work without the timekeepers,** such as replacing them, cannot wait for a date. If a node refuses one as too old, the next try to that same node is dated by its clock. The try then lives 10 s by the only clock that judges it.

**Earlier releases.** A node of 0.4.0 tells no date, so a client takes its clock for one until the upgrade is over. A Go client of 0.4.0 goes on dating writes by the highest clock, and has to be upgraded to gain the fix. HTTP callers need no change.
