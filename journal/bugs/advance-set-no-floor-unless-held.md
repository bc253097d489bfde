# An advance set no floor on a prefix that was not held

**Found by** an independent test of the counters. Release 0.6.0 has it too, and its help warned of it.

**How it showed.** The last backup was from before the declaration, so the restore held nothing, and said to declare the counters and advance them. After both, a counter that was first drawn in the lost time issued 1 again.

**Cause.** Only a prefix that a recovery or a restore had held got a floor.

**Fix.** An advance gives every declared prefix a floor, since its operator may know of a loss that Ebb does not.

**What remains.** A floor needs the `admin` right and cluster version 7. Release 0.6.0 let anyone with the `write` right advance, so without those the command still moves the counters that exist, and says that lost ones would start at 0.

**Cost.** After any advance by an administrator, a new counter starts above the floor, and takes a put only after an add of 0. `ebb ranges confirm counters` ends that.

**Test.** `TestAdvanceGivesAFloorToAPrefixThatWasDeclaredAfterTheRestore`.
