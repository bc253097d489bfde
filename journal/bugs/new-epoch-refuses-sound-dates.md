# Each change of timekeepers had recent dates refused for a moment

**Found by** a test of the HTTP API, which once got `clocks_disagree` for an age on a new cluster. No release had it.

**How it showed.** For up to a second after any epoch opened, recent dates and ages were refused, though every clock was right.

**Cause.** A node accepts a recent date only once its policy has the doubts of the latest epoch, and reports to the meta leader to get them. The leader answered from a reading of the records that could be a second old.

**Fix.** A report that names a later epoch makes the leader read the records again. All such reports share one reading.

**Test.** `TestChangeOfKeepersRefusesNoRecentAge`.
