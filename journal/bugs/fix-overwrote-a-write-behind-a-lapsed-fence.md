# A fix overwrote a write that came behind a lapsed fence

**What happened.** A fix's last round reads only the ranges that reported a write as they were fenced. It then dated the whole plan just before the commit.
If another range's fence had lapsed before that timestamp was chosen, the attempt could not commit, which is right. But the plan outlasts an attempt, and the next listed changes only from that date.
So it never saw what had been written in between, and committed a value or a balance worked out from the older one. No release had this.

It takes a fence that lapses while the coordinator still waits for another: a step of the clock, a pause, or an extension that the meta range did not record.

**How it was found.** By reading. A comment on the rewind's last round says that only the commit proves that every fence stood, and a fix's plan relied on it without one.
Real processes under kills and pauses had not met it in some 200 jobs.

| Option | Verdict |
|---|---|
| Drop the plan after any attempt that got as far as its last round | No: staging may have taken minutes, and a slow meta range could then starve the fix. |
| List the next round's changes from the older date | No: the account subtracts what each key was counted as, and would count the ranges that were read twice. |
| **Remember which keys the round did not read, and have the next attempt read those first** | Chosen. It costs nothing when the attempt commits. |

**Test.** `TestFixSeesAWriteBehindALapsedFence`.
