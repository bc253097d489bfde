# A restore ended the suspension of users

**Found by** an independent test of the operator's tools.

**How it showed.** A recovery brought back a removed user, and so suspended all users. A scheduled backup followed. In a cluster that was restored to before the loss, the removed token read data.

**Cause.** The suspension is among the settings, which come from the backup of the moment. The users come from the latest.

**Fix.** The suspension comes from the same backup as the users. A backup also looks for it again after it has read the users, since a recovery could come in between. That second change is from reading, and has no test.

**Cost.** One more read of the meta range in each backup.

**Test.** `TestUsersAreSuspendedAsInTheBackupThatTheyComeFrom`.
