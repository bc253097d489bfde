# Consoles of different nodes could each start one plan

**Found by** reading, after forms had been made to [take turns on one node](../repairing-from-the-guide.md#confirming-twice).

**Cause.** Each form listed the jobs, found none like its own, and started one. Nothing tied the start to the listing.

**What it cost.** I feared that `--set n=value.n+1` would be applied twice. It was not: of six such fixes at once, five kept the row with the reason `earlier_fix`.
So the harm was a job too many, whose page showed every row as kept, and whose undo did nothing.

**Fix.** `StartRewind.if_newest` refuses a start if any job has a higher id, in the transaction that records the job. `client.StartInTurn` then lists and decides again. The turns on each node are deleted.

| Option | Outcome |
|---|---|
| Compare with the counter of ids | An id can be reserved and never used, so no listing would ever match it. |
| Count only jobs whose keys meet the plan's | Ids are not recorded in order. An unrelated job 6 would hide a rival's job 5 that is recorded later. |
| One token for all previews of a plan | Tokens are kept by user. |
| **No record above the newest that was listed** | Chosen. It stores nothing new. A start is tried again for each unrelated job that comes between. |

My first version refused every start of a user who may not see the newest job. Such a user's listing now carries that id.

**Left.** Until cluster version 6 the field is not sent, and rewinds can race as they did in release 0.5.0. There are no fixes before that version.

**Tests.** `TestStartsInTurnSeeEachOthersJobs` starts six jobs without the condition. `TestConsolesOfAllNodesStartOneFix` runs on real processes.
