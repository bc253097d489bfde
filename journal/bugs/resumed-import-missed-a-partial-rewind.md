# A resumed import missed a rewind of only some rows

**Found by** a review of the promises that had been weakened. The manual had it as a caveat.

**How it showed.** An import stopped, one of its keys was rewound, and `--resume` then said that it had imported every row. That key stayed missing.

**Cause.** [The check](resumed-import-skips-missing-rows.md) read only the last key of each part that it would leave out.

**Fix.** It reads every key of those parts. A value that differs must be that of a later row. An earlier row no longer explains it, since a recovery may have lost the later one.

The rule is that of [a resumed restore](resumed-restore-skipped-what-was-taken-back.md): skip only what the data shows to be there. The two share no code.
A restore first narrows its check by the lists of rewinds and recoveries, so that later writes can stay. Whoever imports may have no right to see those lists, and the rows come from files and not from a backup.

**Cost.** `--resume` reads all that it leaves out, so it saves less time than it did. Anyone's write to any of those keys now gets it refused, and importing everything again is then the way on.

**Test.** `TestResumeLeavesOutOnlyWhatIsThere`.
