# A feed left erased keys out of a large commit, and said so only after its watermark

**Found by** an independent test of the clients, from reading the code.

**How it showed.** Some keys were erased while a feed was reading a commit that was too large for a window. The rest of the commit lacked them, and its watermark came before the notice. A consumer that stopped there was never told.

**Cause.** Only the reading of a window gathered the keys that ranges had left out.

**Fix.** That of a large commit does too. The notice follows the commit's last part.

**Cost.** None.

**Test.** `TestKeysLeftOutOfALargeCommitAreNamedBeforeItsWatermark`.
