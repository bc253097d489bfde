# A link that was cut during a copy held up a repair for good

**Found by** an independent model's reading of [cut links](../cut-links.md), and then shown in the simulator.

**How it showed.** One node of four was dead, and the spare was cut off from a range's leader just after it had become a learner. The range stayed on two replicas for as long as the link was cut.

**Cause.** A repair that timed out was tried under another leader only if its new member had never become a learner. Doing so after every timeout would abort a copy that is only slow, and the planner could not tell the two apart.

**Fix.** The leader can. It reports a learner that it is out of touch with.

**Test.** `TestRepairGoesRoundALinkThatIsCutInTheCopy`.

**A related suspicion.** If a voter that stays falls silent during a move, the swap still removes the healthy leaver, and two voters are live. So they would have been with no move, and the range is repaired after the same grace. I left that.
