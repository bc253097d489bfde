# The simulator's checker took a right refusal for a wrong one

**Found by** one seed of 400, after an unrelated change had shifted the schedules.

**How it showed.** A rewind of a saved preview over all keys was "refused for no reason". The refusal said that a purge may have changed what the preview read.

**Cause.** That run does purge some keys during its second storm, and [the refusal](purge-changes-an-audited-preview.md) is meant. The checker's model has no erasures.

**Fix.** It accepts that one reason, only in such a run, and only for a saved preview whose keys include the purged ones. The purge must have been due, and not over before the preview.

**Test.** None but the seeds. The same seed, with the same schedule, passed afterwards.
