# The scenario of nodes that stop together missed its limit on one seed in ten

**Found by** running the scenarios under more seeds than CI does.

**How it showed.** `TestNodesThatStopTogetherDoNotPassLeadershipsRound` allows 2 s. Of 60 seeds, 7 took 2.1 to 2.2 s. CI runs two seeds, which replay exactly, so a commit passes or fails for good.

**Cause.** The five stops run one after another, and take 1.65 s at best. On those seeds the fourth leads the meta range, and tries to hand it to the fifth. The other three voters have stopped, so no election can succeed, and it waits half a second for its lease to lapse. No call fails.

**Tried, and undone.** I took the test for wrong, and ran the stops at once, as its name says. All 60 seeds passed. But with the fix that it guards taken out, the new form failed on 1 seed in 10,
where the old one fails on all 10, at 2.9 to 3.3 s. The old form is the stricter, so it stays, with its limit.

**Fix.** An unrelated change moved the failure onto a seed that CI runs. A stopping node now waits for a handover only if it and the voters that are not reluctant make a majority. It still starts one.
Then 200 seeds passed, with the test unchanged.
