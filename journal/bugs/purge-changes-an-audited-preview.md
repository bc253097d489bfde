# After a purge, `--apply` differed from its preview and said that it had not

**Found by** asking what else takes a read of the past to give the same answer twice, since a purge ends that for planners.

**How it showed.** Under a pin, a preview kept a bad transaction because of a later write to an erased key. After the purge, `--apply --max-changed 0` took the transaction back, and reported that it had treated each as the preview did.

**Cause.** The job compares with a fresh plan as of the preview's timestamp, and that lacked the purged write too.

**Fix.** The job is refused if an erasure of its keys, with writes that it could have read, may have been purged since the preview.
Only the time of the latest purge is at hand, so an unrelated one can cost a needless second preview.

**Test.** `TestAPreviewIsNotAppliedAfterAPurgeOfItsKeys`.
