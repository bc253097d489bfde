# Ten saves a second kept a fix of a few busy keys from committing

**Found by** an independent test at the limits of data and memory.

**How it showed.** Sixteen keys had one bad put each, and 300,000 good ones since. Beside ten saves a second, a revert of one field had failed seven attempts after 180 s, and each stopped the writers for up to 4 s. A preview of four such keys took a node of 256 MiB to 491.

**Cause.** A key that had changed was planned again from its whole history, and once more to correct the counts. A busy key has always changed, so that happened inside every fence. The reading held about 500 bytes for each version.

**Fix.** A revert sifts a long history down to the few writes that its rule needs, and holds two values while it does. The node keeps their timestamps, and the next round goes on from there. A fix that sets fields keeps what it found too. [Following a fix](../following-a-fix.md) has the design and the figures.

**What it costs.** A node may give a sixty-fourth of its memory to these digests. A key's chosen writes are still judged one by one, so their bound now follows `--memory`: 262,144 for each 256 MiB. A node of that size used to pass its memory, and now refuses. [Rounds still cost all the chosen writes](rounds-cost-a-keys-chosen-writes.md).

**Tests.** `TestRoundOfAFixReadsOnlyTheNewVersions` counts the steps. `TestFixGoesOnFromItsDigestsAsAFreshReadingWould` compares with a reading of every write, under random rewinds, undos, span deletes and fixes. `TestFixOfBusyKeysWithLongHistoriesCommits`, with `-tags long`, was the known bug's.
