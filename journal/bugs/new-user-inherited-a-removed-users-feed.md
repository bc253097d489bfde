# A new user inherited what a removed user of that name had

**Found by** an independent test of rights, on a secure cluster.

**How it showed.** A new `exporter`, with no right over the keys, saw the spans of the old one's feed, moved its cursor past a change, and removed it.

**Cause.** Everything that is kept by user was kept by name alone.

**Fix.** Each kind is dealt with when the name is given again, which also covers users that an earlier release removed.

| Kept by user | Now |
|---|---|
| Named feeds and pins | They lose their owner as the new user is added. An administrator of their keys can still use them. |
| Saved previews, rewinds' tokens, and the keys of a listed rewind that its user's pins take in | The user's record says when it was added, and anything older is not its own. |
| Idempotency keys | That time is part of the receipt's id. |
| Permits and logins | They already went with the record. |
| Freezes | The name gives no right over one. It only counts towards the limit of 64. |
| Pieces of a list that is being uploaded | Unchanged. They are found only by a random id, and are never read back. |
| The writer of a version, and the audit log | They are history, and keep the name. A filter by user matches both users. |

Refusing to use a name twice would have been simpler, but breaks programs that remove and add a user to reset it.

**Cost.** Two new fields. The time is recorded only from cluster version 5, so a name that was given again before that keeps what it had inherited.

**Test.** `TestNothingPassesToANewUserOfTheSameName`.
