# A rewind's tag in a filter turned off the check for whole transactions

**Found by** an independent model's test of repairs.

**How it showed.** A filter with `rewind:1` and a tag prefix took half of a transaction, and reported none cut.

**Cause.** A rule that names a rewind's tag is taken for the undo of a rewind of disk format 1, which keeps no transaction whole. Nothing checked that such a rule chose nothing else.

**Fix.** A new rule that would pass for such an undo, and also chooses by prefix or chooses untagged writes, is refused. I did not change how a stored rule is read: replicas would then disagree about rewinds that have already committed.

**Test.** `TestRewindsTagDoesNotLetAFilterCut`.
