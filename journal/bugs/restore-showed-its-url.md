# A restore's record showed the backup's URL to users who are no administrators

**Found by** an independent model's test of the live restore, on real processes with five kinds of user.

**How it showed.** A user with `history` or `rewind` over all keys saw the URL in `ebb rewinds` and in `GET /v1/rewinds`. A user with rights over one prefix did not.

**Cause.** The URL was dropped where a record is cut down to the user's keys. One who may see every key skips that step.

**Fix.** That shortcut drops the URL too, with the details and setbacks that may quote it.

**Test.** `TestOnlyAnAdministratorIsToldWhereARestoreRead`.
