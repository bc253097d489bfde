# After an interrupted `ebb init`, status said that history was readable from 1970

**Found by** a search for another sighting: "collection held" for 499797h, on a cluster of one that was started from a copy and trusted.

**How it showed.** A node was killed within 40 ms of taking its place in a new cluster, and started again. Status said "readable from 1970-01-01 00:00:04 UTC (4000000, 499825h28m ago)" until `ebb init` was run again. `ebb_window_seconds` came from the same figure.

**Cause.** A founder starts with a policy that has only settings. Status took its horizon of 0 for a time.

**Fix.** Neither a node's report nor the status gives a window until a policy has come from the meta range. The command leaves the words out, as the console and the metrics already did for 0.

**Not reproduced.** The first sighting. That line needs a horizon near 0 in the meta leader's own records, which no path was found to write. It did not show with copies of a running, killed or stopped node of 0 to 75 s of age, with data and log copied at different times, before or after [such copies were refused](sole-voter-drops-a-log-with-a-gap.md), or with a start that was cut short and finished after the trust. If it is real, that cluster collects no history. Shortening the retention moves the horizon at once.

**Test.** `TestFounderThatHeardNoPolicyClaimsNoWindow`, `TestStatusGivesNoAgeOfAnUnknownWindow`.
