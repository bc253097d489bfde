# Two suspects of order, settled by reading

**Found by** an independent model's check of the clients' record, as leads. Its 925,000 calls showed neither.

**Two undos at one timestamp.** Each confirms its plan as of a microsecond before its commit, so two on separate spans that commit at the same timestamp do not see each other.
For harm they must switch one transaction in opposite directions. But an undo that may not cut switches a transaction only towards being whole, judged by the other spans as they stood. So the transaction must have been cut already,
and it then ends cut the other way, while both undos call it whole. No run has made two rewinds commit at one timestamp for this, and no test shows it.

**A listing of rewinds does not wait for the order.** The answers to a write, and to starting, getting or cancelling a rewind, wait until every later write will be stamped above the commit. `ListRewinds` does not.
P8 is about acknowledgements, and a read of a key can likewise see a write before that is acknowledged. So this breaks no promise, and was left as it is.
