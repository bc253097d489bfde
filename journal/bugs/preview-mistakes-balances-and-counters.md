# The preview advised leaving damaged balances, and missed counters

**Found by** two independent models' tests: of the known issues, and of a billing service repaired by the manual.

**How it showed.** With balances kept as JSON, the preview printed `--leave account/`. Following it took the invoices back and left 18,090 owed for 90.
A counter from which one caller had taken two numbers, or any counter in a rewind without a filter, was lowered with no warning.

**Cause.** One test, "rose by equal steps", served both the warning and the advice, and only for filtered rewinds. The advice also went to any prefix
that held transactions back and was not known to have fallen.

**Fix.** The two are apart. Any rewind warns of a number that only rose and would be lowered, given two rises or one from a number to the next. The advice is withheld from a
prefix in which a value that is no number was put over another, or in which a number rose neither by one nor by a step that good writes take too.
An outbox, whose keys are put once and deleted, still gets it. A first try also advised leaving a key that one bad write had taken from 0 to 1, which an older test caught.

**Cost.** Balances that have only been charged get the warning too, which says "if they are counters". A counter kept as JSON gets no advice. A plain preview reads the chain of each number.

**Tests.** `TestPreviewTellsCountersFromData` in `client`, and `TestNoAdviceToLeaveBalances` in `cmd/ebb`.
