# "Take back those that stay too" took back later good writes

**Found by** using the console in Chromium as support would.

**How it showed.** After a repair, the mended service went on writing under the same tag. The offered link took those writes back as well. So did the printed command, "all of them" and the ticked keys, and the list of conflicts showed what that would give.

**Cause.** Each reused the rewind's filter, which had no end.

**Fix.** Every plan that is offered after a commit goes through `view.SameWrites`, which ends the filter there. Nothing is offered once the rewind has been undone, or once nothing of it stays.
The other suggestions were checked. One transaction's link names that transaction. An import's rewind ends at its last row, has a tag of its own, or says that it takes later writes. Those of a preview, of `activity` and of a refused rewind stay open, since nothing has been repaired and the bad writer may still be at work.

**Tests.** `TestAFollowUpTakesBackOnlyWhatStayed`, and "takes back those that stay, and no later write of the same tag" in the browser.
