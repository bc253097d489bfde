# An empty flag fell back to the environment, or to a default

**Found by** an independent model's test of the clients.

**How it showed.** With an unset shell variable, a command could reach another cluster or act as another user. It could also go without TLS (`--ca`), write under another tag or none (`--tag`), read times in the local zone (`--tz`), or import the wrong column.

**Cause.** An empty flag could not be told from an absent one.

**Fix.** One check before every command refuses an empty value of any flag. It spares `--join` and `--zone`, which the shipped unit always passes, and `--reason`. `--prefix` has a refusal of its own, except in a drill.

**Failed fix.** The first had each flag opt in through a type, and covered only some.

**Cost.** A script that meant the default must leave the flag out.

**Test.** `TestEmptyNamesAreRefused`, `TestEveryEmptyFlagIsRefused`.
