# Four planted faults were not caught

**Found by** an independent model's run of `test/planted`.

**How it showed.** Four of the first 128 faults survived their hunt.

**Cause.** Each is a real mistake, and each was hunted by a random test that seldom or never reaches it.

| Fault | What it needs | Now caught by |
|---|---|---|
| Reading below the last applied stamp | A stamp above the lease's bound, which seeds do not make | The script `reads`, which always caught it. It was not asked. |
| A chain that is continued loses a round | A long chain that the planner knows, and in which the index selects nothing | `TestALongChainGetsEveryRound` |
| The count of left keys stops early | A left counter with several chosen writes in one sealed chunk, and enough other keys that the index is used | `TestEveryWriteToALeftKeyIsCounted` |
| A key that has become inert keeps its old value | A balance that the repair would overdraw in one round, and a deposit before the next | `TestALateDepositCoversAnOverdraft` |

**Fix.** The three directed tests, each seen to fail with its fault and pass without. No fault was replaced, and the product did not change.
