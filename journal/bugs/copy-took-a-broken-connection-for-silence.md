# A copy of a folder took a broken connection for a node that is off

**Found by** the black-box test, in [a failure with another cause](black-box-test-excused-no-exit.md).

**How it showed.** A copy started beside its running original while connections were being reset. It took the node over after 0.6 s, and the original exited. The manual gives the original 2 s to answer. No answer was wrong, since the copy counts as a restored disk.

**Cause.** The copy greeted the node once on each path, and a greeting that failed at once counted as one that had timed out.

**Fix.** It greets again until the 2 s are over.

**Cost.** A node that has moved is registered at its new address up to 2 s later.

**Test.** `TestCopyTakesNoBrokenConnectionForSilence`.
