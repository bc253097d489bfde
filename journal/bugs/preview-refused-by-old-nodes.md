# During an upgrade, the new client could not preview a filtered rewind

**Found by** an independent model's test of the upgrade.

**How it showed.** If the tag had also written before `--to`, the preview failed: "ChosenQuery has the unknown field 3".

**Cause.** Nodes refuse a client's unknown fields. This was the fourth new field to be sent without a look at the cluster version.

**Fix.** Below version 3 the earlier writes are counted as the released build counts them.

**Test.** None in the project, which runs no node of an earlier release. The finder's script passes against the released build.

**Since then** `TestRollingUpgrade` builds the second release from the repository's history, and runs both builds' commands and this build's client against
every mix of nodes. It fails if either guard in `client/versions.go` is taken out. Its first form missed one of the two, since `--yes` confirms no preview.
