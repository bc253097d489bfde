# Two clusters backed up to one URL, and one deleted the other's backup

**Symptom.** Two clusters ran their first `ebb backup run` to the same empty URL at once. In 3 tries of 8 both were told that it had succeeded. One chain was left, and `verify` called it sound.
A restore of the losing cluster would have given the other's data.

**Cause.** Any cluster could take over a destination that had no finished backup. Both passed that check before either wrote its manifest. The later one then deleted the earlier one's files as leftovers.

**Fix.** A cluster writes a file named for its id, and then lists the others' files. It goes on only if it is alone, which at most one can ever be.
Refusing on the catalog's id alone was considered. That only narrows the race, since a slow write of the catalog can still land on top of another's.

**Test.** `TestOnlyOneClusterClaimsAnEmptyDestination`.
