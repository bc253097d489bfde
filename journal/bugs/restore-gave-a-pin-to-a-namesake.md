# A restore gave a pin to a new user of its owner's name

**Found by** an independent test of the operator's tools.

**How it showed.** A user added a pin and was removed, and another was given the name. After a restore to a moment before that, the new user owned the pin and could release it, with no right over its keys.

**Cause.** A pin loses its owner when a namesake is added. A restore takes the users from the latest backup, but the pins from the one that covers its moment.

**Fix.** A restored pin loses its owner unless that name is the same user's in both backups. Comparing the user's date with the backup's was the first idea, but that date is read a moment before the user is stored.

**Cost.** None.

**Test.** `TestRestoreGivesNoPinToANewUserOfItsOwnersName`.
