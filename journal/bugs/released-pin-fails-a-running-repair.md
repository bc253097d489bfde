# Releasing a pin made a running repair too old

**Found by** the simulator, in seed 7010584 at `dbb6f17`, the one failure in over 10,000 seeds.

**How it showed.** A repair that left some keys was recorded under a named pin of the others. The pin was released, and the job failed as too old, though it had a pin of its own. Nothing was changed.

**Cause.** A plan does without its left keys' history only if named pins hold its spans, and it asked that of the present pins.

**Fix.** A job's own pin counts too, if it holds the spans and not the left keys, since it can have been granted so only under named pins.

**Test.** `TestAJobsOwnPinStandsForAReleasedOne`. The seed passes with this fix patched into its commit.
