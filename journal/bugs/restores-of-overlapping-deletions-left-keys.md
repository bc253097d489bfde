# The printed restores of overlapping deletions brought nothing back

**Found by** an independent test of printed advice.

**How it showed.** A script deleted one prefix twice, with another's put between. Ebb advised restoring each deletion by itself, and neither restore brought a key back.

**Cause.** A restore keeps later writes. For the first deletion's keys, the second deletion was one.

**Fix.** Deletions whose keys overlap get one restore, which says how many other writes it loses.

**Tests.** `TestPrintedRestoreBringsBackDeletionsThatOverlap`.
