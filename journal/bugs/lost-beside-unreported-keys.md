# `nodes lost` took keys that nobody had reported for a range with voters to spare

**Found by** an independent model's reading of [the guard for a range's last majority](stand-ins-take-the-majority.md).

**How it showed.** After a full stop, nine nodes started but for the three that held a range. All three could be declared lost. On real processes with 21 ranges the guard held, but only because other ranges shared two of the three.

**Cause.** The directory gives such keys as a range without members, and the guard found the node in none.

**Fix.** No node is given up while any keys are unreported.

**Test.** `TestNoNodeIsGivenUpWhileKeysAreUnaccountedFor`.

**Cost.** A cluster that has lost all three disks of a range must [abandon it](dead-range-holds-the-version.md) to declare any node lost.
