# Eight stalled uploads closed a node's console

**Found by** an independent test of rights, as a user with no rights.

**How it showed.** While eight uploads of a file of transactions sent nothing, every page that reads data was refused, for up to five minutes.

**Cause.** An upload took one of the pages' eight turns before any right was checked, and had one deadline for its whole body.

**Fix.** An upload needs the `history` or `rewind` right over some key, and takes no page's turn. A node reads three at once, one for each user, and drops one that takes 10 s over 64 KiB.

**Cost.** A user's second upload to a node is refused while the first is under way.

**Test.** `TestStalledUploadsKeepNobodyElseOut`.
