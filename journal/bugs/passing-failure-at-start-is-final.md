# A passing failure at start kept a node down for good

**Found by** an independent model's test of upgrades and the operator's tools. The unit was read, and not run.

**How it showed.** A node that listens on a name exited with 2 while its resolver was out of reach, as after a site's power cut. The shipped unit does not restart on that code.

**Cause.** Every failure to resolve the address, or to load the certificates, counted as a mistake in the flags. But a folder may not be mounted yet, and a wall clock may be wrong at boot.

**Fix.** Both exit with 1. A malformed address or port still exits with 2.

**Test.** `TestNodeRefusesBadFlagsBeforeTouchingAnything`. It used to expect 2 of an empty folder of certificates, which is just what a missing mount looks like.

**Cost.** A misspelt name or folder is tried again every 2 s, and logged each time.
