# Listing what a cut takes back crashed the node

**Found by** the simulator, at seed 244, and then about once in 70 seeds. It was never released.

**How it showed.** `--taken-back` with `--dependents cut` ended in a nil pointer on the node that made the plan.

**Cause.** To tell whether a transaction also wrote outside the spans, the listing looked it up in the plan's census. A row of a batch has only a fingerprint there, and no entry.

**Fix.** A transaction without an entry is not short of any write, since such a row is the whole of it.

**Tests.** The simulator's workload compares each such listing with the preview's account.
