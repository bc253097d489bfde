# A transaction function in Python or TypeScript could commit in part, or twice

**Found by** a second reader of `transact`, before any release.

| How it showed | Cause | Fix |
|---|---|---|
| After an unknown outcome, calling `transact` again with the error's key issued a second invoice. | A key that the client makes up counts only beside the same first written key, and the second run drew another number. | `transact` refuses such a key. The error has the transaction, which `txn` can send again. |
| A function that caught a read's error committed as if the key were absent, with no condition on it. If a confirmation had failed, the unconfirmed values stayed in the cache. | Only a conflict was remembered. | Any failed read ends the run. |
| In TypeScript, a function that forgot an `await` committed the writes before it, and lost those after it. In Python, a generator's writes were lost. | The run waited for its open reads, and then committed. | Both are errors, and write nothing. |
| In TypeScript, starting two reads and awaiting them in turn ended the process at the first conflict. | The second promise was rejected with no handler. | The run handles each promise that it gives out. |
| In TypeScript, changing a buffer that `get` had returned changed later reads, and the value to be put. | It was the cache's own. | Reads return copies. |
| A failed read said `not_applied`, although an earlier call with the same key might have committed. A lost confirmation said `unknown`, although it writes nothing. | The errors of the inner calls were passed on as they were. | Before the commit the outcome is `unknown` with a caller's key, and otherwise `not_applied`. |

**What held.** A user with only `read` and `write` over some prefixes can run every test. A deletion and a rewind both give a key a new timestamp, so neither slips into a snapshot unconfirmed.

**Tests.** The last tests of `test_transact.py` and `transact.test.ts`. Both files now run as that user.
