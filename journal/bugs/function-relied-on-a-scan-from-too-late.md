# A transaction function relied on a scan from too late a time

**Found by** [the independent check](../independent-check.md), when it was repeated at 20d9ae1f: one of 10,029 transaction functions.

**How it showed.** A Python function scanned a prefix, and committed. Another client's put in that prefix had a timestamp 58 ms before the commit, and the scan had not seen it. That is not serializable.

**Cause.** The Python and TypeScript clients asked for the time, then scanned as of now, and made it a condition that the prefix was unchanged since the first time.
They took the scan to be the later of the two. But "now" is only at or above every acknowledged write. This put was in flight for 38 ms, so the scan could be read below it while the first call's time was above it.
The record has neither time, so that is inferred from the put's timestamp and the code. No release had these functions. Drafts were not affected, since they scan as of the time that they name.

**Fix.** The condition begins at the time that the scan's own page gives. That also saves a round trip. Neither client could tell a scan's time, so both gained a call that does.

**Tests.** `test_a_scan_is_a_condition_from_the_time_that_it_was_read_at` in Python, and "absent keys and scans are conditions" in TypeScript, in which the time of another call runs ahead.
