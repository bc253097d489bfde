# Collection revived a key that a fix had written

**Found by** the storage property test, at seed 61, before any fix could be staged outside tests.

**How it showed.** A fix put a key, a later write deleted it, and both left the window before the fix had settled. After collection the key had the fix's value again.

**Cause.** Collection removes a deletion once the versions beneath it are gone. Deleting a staged version does nothing, so the deletion was kept while a fix was unsettled.
But a pass can stop within a key. If the fix settled then, its version was stored where the pass had already been. The next step saw no fix, and removed the deletion.

**Fix.** The place at which a pass resumes says that the deletion must stay. The next pass removes both. `TestDeletionAboveAStagedVersionIsCollectedLast` covers it.
