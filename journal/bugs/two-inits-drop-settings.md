# Two runs of `ebb init` at once both succeeded, with one's settings

**Found by** an independent model's test of the operator's tools.

**How it showed.** `init --retention 1h` and `init --retention 72h` ran together on the same nodes. Both said that the cluster was ready, and its window was an hour.

**Cause.** The cluster's id leaves out the settings, so the second run passed for a repeat of the first. Writing the first records did nothing, and did not say so.

**Fix.** A run that finds the records written with other settings fails with a conflict. Hashing the settings into the id would have kept anyone from finishing an interrupted run without knowing its flags.

**Test.** `TestInitsAtOnceDropNoSettings`.
