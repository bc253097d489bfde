# A lost plan left its exceptions in the attempt

**Found by** seed 73005728 of the simulator. An undo kept a transaction off that it should have brought back.

**Cause.** A range missed the first sweep of arming and answered the second, so the coordinator had to arm again. Meanwhile it told the ranges its exceptions, and then another rewind made the plan stale.
`prepare` looked at the late arming first, and returned without ending the attempt. The next plan knew nothing of those pieces, withdrew none, and committed with them.

Release 0.5.0 has the same order, but stages before a reading only when it takes over a preview's plan or arms late twice. [More rounds after a large staging](../the-large-undo.md#keeping-the-plan) made it easy to reach.

**A wrong guess.** The seed passed with the undo's maps switched off, so they were blamed. That only changed the schedule.

**Fix.** Any error of the planning ends the attempt, however the arming went.

**Test.** `TestALostPlanLeavesNoPieceInItsAttempt`.
