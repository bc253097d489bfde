# Trust dropped what the living voters had said, and `lost --yes` gave it unasked

**Found by** an independent model's test of suspected bugs.

**How it showed.** Node A was restored, B died, and the operator ran `ebb nodes lost B --yes`. A write was lost in a range that B had never held.

**Cause.** `--yes` also trusted every node that waited for B. Trust then ended the floor in all of A's ranges, even those whose voters had all answered and shown A to be behind.

**Fix.** Trust is a recall without the nodes that it names. `lost --yes` prints the `trust` command and does not run it.

**Tests.** `TestTrustExcusesOnlyTheNodesThatItNames` and `TestLostAsksForTheSameWord`.

**Cost.** If another neighbour dies before it has answered, the operator is asked again. Scripts that relied on `lost --yes` need a second command.
