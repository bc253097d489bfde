# Doubts missed a function that read several absent keys

**Found by** an independent test of transaction functions. The clients of release 0.6.0 fit about twice as many.

**How it showed.** A function paid only because a bad deploy had deleted a hold. It had also read seven absent keys of 39 bytes. After the rewind, `--doubtful` did not list it, and said only that one transaction had more conditions than could be checked.

**Cause.** An absent key [became an `unchanged` condition](../one-rule-for-transaction-functions.md#the-rule). That is a span, which holds the key twice, and a transaction kept only 512 bytes of its conditions.

**Fix.** A span of one key is kept as that key, in the form that a `written` condition has always had, so every release reads it. A transaction keeps 4 KiB, which is about 90 such keys. Past that the search still says that it is incomplete.

| Option | Verdict |
|---|---|
| Go back to `absent` | It lets [a held commit land late](keyed-function-committed-after-it-raised.md). |
| Keep one span over all the conditions that do not fit | Any repair between two of the keys would make the transaction doubtful, and the list is given to rewinds. |
| List every transaction whose conditions were cut short | A service that always reads many keys would fill the list, and crowd out the true ones. |

**Cost.** A transaction with over 512 bytes of conditions on keys that it does not write now stores up to 4 KiB of them, in the log and with one version.

**Tests.** `TestPremisesHoldASpanOfOneKeyAsThatKey`, and `test_doubts_find_a_function_that_read_absent_keys` in Python.
