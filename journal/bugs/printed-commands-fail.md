# Two printed commands did not work as printed

**Found by** an independent model's test of a billing service repaired by the manual.

**How it showed.** The freeze that a preview prints was refused for the second bad deploy of an incident. After a refusal for `--max-discards`,
the command "to see why" showed no refusal.

**Cause.** The freeze was always named `repair`, and a name stands for one choice of keys and writers. The other command left the limit out.

**Fix.** The name is made from the keys and the filter, so the same advice renews its freeze and other advice adds one. Picking a name that is not
listed would fail for a user who cannot see every freeze. The command after a refusal has the limit. The guide says that only a rewind takes times.

**Test.** `TestPrintedCommandsWork`, in `cmd/ebb`.
