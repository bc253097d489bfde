# Which older scenarios release 0.6.0 outdates

223 scenarios on real processes each once showed a bug. Some rely on behaviour that 0.6.0 changes on purpose, as [the changelog](../CHANGELOG.md) lists. For each of those, a copy runs that keeps the original's checks.
[An earlier entry](outdated-scenarios.md) did the same for 0.4.0.

| Scenario | What has changed | The copy |
|---|---|---|
| Several that back up to a folder | A first backup needs the file `.ebb-backups` | Creates it in the set-up |
| A backup lands in a bare mount point that `/etc/fstab` names | That file is no longer read | Makes each mount point a root. It requires that nothing is written there, and that a backup works once the share is mounted |
| Lists that are partial pass for whole; a plain rewind calls left counters cut (two) | Rewinds need the counters declared | Declares that there are none |
| A repair lowers a counter, a counter's field, or a number of another form (three) | The same. The originals accept any refusal that speaks of counters, so they would pass without testing anything | Declares or leaves the numbers, and requires that the repair commits. Only a number that counts down may still be refused |
| A named feed skips the lines that a socket's reader never read | A socket is refused | Requires the refusal and its advice, and reads the next run from a file |
| An old client skips erased keys in silence | 0.3.0 is refused at the handshake | Requires that, and gives the original check to 0.5.0 |
| A grant ends a running export | An export's first line is a row | Counts it |
| An undo after a recovery is half | The recovery's advice says "rewind or fix" | Looks for those words |
| One cluster's erasures reach another's backups | A restore prints what a fix does | Changes only the message of its failure |
| A restore in parts is resumed after a rewind | A restore has no parts | Runs the original with the `ebb` of 0.5.0 on new nodes. The new restore must then make every key good, twice, with a rewind before each |
| `--keep` deletes the chain that is being restored | The same | The same with 0.5.0. The storage then holds back the new restore's reads while `--keep` runs. Every key must be good, and the chain must go once the holds are released |

The last two are the only checks in which the `ebb` of 0.5.0 restores in parts on new nodes, and neither is in the repository.

## The run at `9e1168c1`

It ran five at a time, beside other work that put a load of 50 to 290 on 20 cores. 220 passed. Two of the other three had no copy yet, and pass with it.

The third starts sixteen large rewinds at once, on nodes that have memory for about one plan, and allows them 120 s. Thirteen had committed by then, one every 8 s, so none starved. A second run, at a load near 100, passed in 92 s.
Release 0.5.0 took 79 s at a load near 120. One such rewind alone took 1.4 s, and 2.8 s in 0.5.0. So taking turns costs four times what running in turn would, probably since those that wait read, give way and read again. That was not traced.

## A wrong guess

My first copy of the scenario with `--keep` failed, and I took that for a restore that holds nothing. It had held back the very first read of a data file, which is made while the backup is still being looked for.
The hold is taken once the moment has been found. A chain that expires before then fails the restore before it is recorded or has written anything, as it would a second later. The copy now waits until the restore is on record, as the original does.
