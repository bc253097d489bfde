# An advance stopped at a key that held text, and left every counter held

**Found by** an independent test of the counters. No release had it.

**How it showed.** A key held `INV-7` at the restored moment, and was made a number and declared later. After the whole restore, `ebb counters --advance` failed on it each time, so no prefix took draws.

**Cause.** A whole restore declares the prefixes of later backups, without the check of values that a declaration makes. The advance stopped at its first failed add.

**Fix.** The advance passes over such keys, releases the prefixes, and then ends in an error that names one and the two ways out. The key itself takes no draw until an administrator forces a number on it.
Leaving that prefix undeclared would have let its other counters issue their lost numbers, and the restore cannot check values before it has loaded them.

**Cost.** An advance reads the counters' values as well as their keys.

**Test.** `TestAdvanceGoesOnPastAKeyThatHoldsText`.
