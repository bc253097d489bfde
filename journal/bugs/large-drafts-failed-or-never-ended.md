# A large draft failed within its limits, or was never finished

**Found by** an independent test of the clients, at the size that the manual allows.

**How it showed.** A draft of 60,000 invoices with a posting each failed with "the request has 120000 spans", until its range had split. With 50,000 functions that each scanned their own postings, one conflict made Python's `commit` time out on every call. Go took 330 s for 90,000.

**Cause.** The coordinator asked for the changes to all of a range's keys in one request. And it compared every change with every scan. Listing the conflicts of a fix that has committed meets all of the fix's own writes, so that was writes times scans.

**Fix.** It asks for at most 50,000 spans, or 6 MiB of them, at a time. The scans are in an interval tree, so a change takes 0.1 µs among 10 scans and 0.6 µs among 100,000. A sorted list with a running highest end is shorter, but one wide scan would make it linear again.

**Cost.** A listing of over 50,000 spans takes several rounds.

**Tests.** `TestDraftNamesMoreKeysOfARangeThanARequestCan`, `TestScanTreeFindsTheScansThatMeetASpan` and `BenchmarkChangeAmongScans`.
