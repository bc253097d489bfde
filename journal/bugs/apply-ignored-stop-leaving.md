# `--apply` of a plain rewind ignored `--stop-leaving`

**Found by** an independent check of the promises.

**How it showed.** A prefix was taken off the setting between a preview and `--apply`. The rewind committed and left the prefix, where the manual says that it is refused.

**Cause.** The saved plan had those keys in `Leave`, as if the user had named them.

**Fix.** It has only the user's. The node compares the keys that the rewind would now change with the preview's.

**Test.** `TestAPlainPreviewIsNotAppliedOnceItsLeftKeysHaveChanged`.
