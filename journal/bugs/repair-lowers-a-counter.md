# A repair lowered a counter after only a warning

**Found by** building a billing service on Ebb.

**How it showed.** A filtered repair without `--leave` warned and exited with 0. The next 50 invoices overwrote others. With `--no-preview`, or from Go, there was not even a warning.

**Cause.** Only the client's preview looked for counters.

**Fix.** The node [refuses it](../refusing-to-lower-counters.md) until the keys are left or said to be no counters.

**Tests.** `TestNodeRefusesToLowerWhatMayBeACounter`, `TestARepairThatLowersACounterIsRefused`, and one in the browser.
