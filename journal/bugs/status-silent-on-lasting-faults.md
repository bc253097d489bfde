# Status and the alerts were silent on faults that do not end by themselves

**Found by** independent models' tests of suspected bugs and of large rewinds, and a reading of the alert rules.

**How it showed.** A decommission with nowhere to go, a freeze in six ranges of nine, one replica a range and a majority in one zone all passed for "Healthy". A range that could not be copied gave no reason but in a debug log.
With two nodes of three dead, the only alert said that reads and writes went on. No rule read a full disk.

**Cause.** Status knew only of nodes and voters that were down. The alert for unavailable ranges read a figure that only the meta range's leader reports, and nothing ran the rules.

**Fix.** Four more kinds of problem: `decommission_stuck`, `freeze_unfinished`, `copy_failing` and `fragile`. Each node reports `ebb_range_down` and `ebb_disk_full` itself, and CI runs `promtool` on the rules.

Only `copy_failing` fails `--check`. A cluster of one or two can never spare a node, so failing there would leave its scripts waiting for ever, and it passes once all have caught up.
Nodes that are all in one zone, or in none, say nothing of what fails together, so they are not called fragile.

**Later additions.** `certificate_expiring` comes 30 days ahead, and a certificate that has run out fails the check. A held cluster version has an alert. For `link_failing`, see [narrow links](some-links-narrow.md).
An independent model's test of the operator's tools then replaced two disks of four and decommissioned a third node. That never ended, under "Healthy", since the only possible move gave a range a [second stand-in](stand-ins-take-the-majority.md).
Status now counts all stand-ins as one node that can take a range, and names the nodes to give up, also when a repair waits for that.

**Tests.** The `TestStatusNames…` in `cluster/node`, and `deploy/alerts_test.yml`, seven of whose checks fail on the old rules.

**Cost.** A status reads the freezes. A cluster of under three nodes, or of two zones, is never "Healthy".
