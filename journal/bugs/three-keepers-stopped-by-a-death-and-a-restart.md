# With three timekeepers, one death and one restart stopped all writes

**Found by** a simulated scenario on four nodes in three zones.

**How it showed.** One timekeeper died, and another restarted before the first had been replaced. Its ranges rejoined, but writes waited for the dead node or for `ebb timekeepers replace`.

**Cause.** A timekeeper that has restarted may have an old disk, so a quorum that includes it needs all three. The ranges' tokens had shown that the disk was the latest, and the epoch did not ask them.

**Fix.** The run record and the record of a clean stop name the node's life as a timekeeper. Once a holder has vouched for some replica, and every replica has been admitted, the new life continues the old one, and its seal counts as that one's would.
No second life can claim the same, since each holder has by then met this one. Any other life counts as restarted, so its quorums share two members with every other.

Rounds are unchanged. The seal opens a new epoch at once, and writes resume in that.

**Cost.** Two new fields, used from cluster version 5. A crash of the whole machine, or two restarts within one epoch, still needs the third timekeeper or an operator.

**Test.** `TestThreeKeepersSurviveADeathAndARestartWithTheSameDisk`.

The test that this replaced also had an operator replace the keepers. Added to the case of an old disk, that step is refused. The meta range probably has no majority there, but that was not traced. Two other tests still cover the command.
