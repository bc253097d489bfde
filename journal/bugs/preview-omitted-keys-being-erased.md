# A preview left out keys that were being erased, and did not say so

**Found by** an independent check of clients' recorded requests against the promises.

**How it showed.** With five nodes, 30 ranges and steady erasures, 142 of 1,112 lists of a preview's changes lacked keys, and named no erasure of them.

**Cause.** The node that made the preview named the erasures that it knew of before the work began. Each range hid keys by its own list, which could be later, and what the ranges said of that was dropped.
The totals had the same fault twice over. A range left erased keys out of the summary in a planner's page without naming them, and the plan was kept for later questions.

**Fix.** A planner's pages name the erased keys too. The node gathers what every page has named, keeps that with the plan, and adds its own list as it is when it answers.

**Cost.** None in a cluster without erasures.

**Test.** `TestPreviewNamesKeysThatAreBeingErased`.
