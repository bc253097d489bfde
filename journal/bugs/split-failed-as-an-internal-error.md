# A split that waited for a range's id failed as an internal error

**Found by** the simulator's storms of fixes, which split ranges with short timeouts. The caller got "context deadline exceeded", with no kind of error.

**Cause.** A node reserves ids from the meta range under a lock. A split whose time ran out while it waited for that lock passed on its context's error as it was.

**Fix.** It now fails as unavailable, and says what it waited for.

**Test.** `TestFixesInStorms` refuses any error without a kind. One storm in 400 met this one.
