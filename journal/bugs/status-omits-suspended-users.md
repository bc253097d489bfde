# Status said nothing of suspended users

**Found by** an independent attempt to break the fixes to recovery.

**How it showed.** After a recovery of the meta range, `ebb status --check` passed while every user but root waited for `ebb ranges confirm users`.

**Cause.** That wait was new, as was the one for backups, and neither had been made a kind of problem.

**Fix.** They are `users_suspended` and `backups_unconfirmed`. The first fails the check, since applications are locked out. The supplied alerts cover both.

**Cost.** The meta range's leader reads one more record each time it looks at the jobs.

**Test.** `TestStatusNamesWhatARecoveryLeftToConfirm`.
