# A transaction function hung on a mixed state

**Found by** an independent test of transaction functions. No release had it.

**How it showed.** A Python function followed links to parents, while one transaction swapped a parent and its child. It saw a cycle that never existed, and ran on past its timeout.

**Cause.** Reads were [confirmed only at the end](../one-rule-for-transaction-functions.md), which this run never reached. Its further gets were answered from what it had read already. TypeScript had the same code.

**Fix.** A run's reads are also confirmed after 32 keys, repeats included, and whenever their number has doubled since. A run that fails this ends, and the timeout is looked at before the next. A clock would also bound a loop that sleeps, but a count is repeatable and keeps the cost linear.

**Cost.** A long run sends under twice as many further conditions as it reads keys. It sends none if it has read nothing new, or everything at once. A loop that makes no read at all is still not interrupted.

**Tests.** "A function that loops on a mixed state is run again", in Python and in TypeScript.
