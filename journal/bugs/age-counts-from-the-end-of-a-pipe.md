# An age counted from the end of the command's input

**Found by** an independent model's test of the commands.

**How it showed.** `slow-query | ebb rewind --keys-from - --to -4s --yes` went back too little by the query's run time, left the bad write, and exited with 0.

**Cause.** A command reads its spans before it asks the cluster for the time, so that a mistake in them needs no cluster. An earlier fix made an age allow for the wait for that answer, and for nothing before it.

**Fix.** Every age of a command counts from the moment that the process began. So `--from -10m --to -5m` are now exactly five minutes apart, too.

**Test.** `TestAgeCountsFromTheCommandsStart`.
