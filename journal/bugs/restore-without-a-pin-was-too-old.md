# A restore that got no pin was refused as too old

**Found by** one of 660 runs of `TestLiveRestoresInAStorm`, while its check was being rewritten.

**How it showed.** While a node was failing, a restore whose `--until` lay before the window was refused as "older than the history kept". The backups held that time.

**Cause.** The client learns that `--until` has left the window from the refusal of a pin. It took any other error of the pin, such as a timeout, to mean that the ranges still had that history.

**Fix.** Without a pin it asks the ranges, and returns their error if they cannot say.

**Test.** `TestPreviewOfAnOldRestoreNeedsNoPin`.
