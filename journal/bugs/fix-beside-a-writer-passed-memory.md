# A fix held every key that was written beside it

**Found by** an independent test at the limits of data and memory.

**How it showed.** Beside 40,000 writes a second, a fix of 4 million rows took a node of 256 MiB to 1,479, and had not committed after 200 s. Live restores took the same path.

**Cause.** A round gathered all changed keys on the coordinator, at about 400 bytes each. It counted only if all of it succeeded, so one that ran out of time in the fence was done again, with more. And following a key took five seeks, so the rounds hardly shrank.

**Fix.** A round lists changes until it holds an eighth of the memory for plans, at 40 bytes and the key for each. The rest wait for the next round. Each stretch of keys remembers the timestamp up to which it has been followed, so a round that fails costs only itself. A changed key takes one seek in all the tables. [Following a fix](../following-a-fix.md) has the figures.

**What it costs.** One more write to the meta range for each round, beside its listing. A gate of version 7, below which a key takes two such seeks.

**Tests.** `TestFixTakesChangesInRoundsAndKeepsThoseThatEnded`. `TestFixBesideAWriterKeepsToTheMemory`, with `-tags long`, was the known bug's.
