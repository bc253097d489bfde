# A plain rewind that only switched a span delete was skipped

**Found by** reading [an earlier fix](prompt-skips-a-rewind-of-no-key.md), which covered only repairs and undos.

**How it showed.** A span delete found no key and was taken back. A plain rewind that would put it back in force said that there was nothing to change, or exited with 3 if the spans held no other key. A later repair then revived the erased key. Taking such a span delete back was skipped in the same way.

**Cause.** Both checks went by versions, and this span delete has none.

**Fix.** The ranges are asked whether the rewind would switch any span delete. A preview asks only if no key changes, so the usual one costs no more. Counting such a span as occupied would have been simpler, but would have silenced the warning for every misspelt key under a deleted prefix. The model had the same gap, and now finds a plain rewind whenever it switches a write.

**Tests.** `TestPlainRewindSwitchesASpanDeleteThatFoundNoKey`, and every check against the model.
