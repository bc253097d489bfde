# A check's repair took back its writer's sound writes

**Found by** an independent test of the console, and again at the command line.

**How it showed.** One put by a payment service broke a check. The repair that `ebb check show` printed, and the console offered, was said to lose no later write. It reverted the service's next twenty payments, and deleted a customer outside the check's keys. In the console, a user with rights over only the billing prefixes was denied the preview.

**Cause.** The advice chose the writer's tag from its first break on, in all keys. That suits a deploy of which every write is bad, but a check cannot know that. The claim was a fixed sentence that no preview stood behind.

**Fix.** The advice chooses the transactions that broke the check, with the new `--breaks-of NAME` or `Checks.Narrow`, in the keys that the user may repair. No offer says any longer that it loses nothing, since only its preview can tell.

| Way to choose them | Verdict |
|---|---|
| `--where`, with the rule applied to `after` | It cannot choose a row for which the rule has no result, nor a transaction that moved a sum. |
| A pipe from `ebb check breaks` | The repair then has no terminal to ask on, and a row of a batch has no id in that listing. |
| `ebb check show` stores a list, and prints its reference | Showing a check would list millions of breaks, and the command would expire in an hour. |
| A flag that lists them when the repair is previewed | Chosen. |

A sum that a batch of unrelated writes has moved names no row. There the advice still chooses the tag, and says in capitals that this takes back sound writes too.

**Cost.** The repair first lists the breaks, which takes about as long as the check took to judge them.

**Tests.** `TestChecksRepairKeepsTheSoundWritesOfTheWriterThatBrokeIt`, `TestRepairOfASumKeepsTheBalancedTransactions`.
