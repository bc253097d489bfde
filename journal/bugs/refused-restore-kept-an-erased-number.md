# A refused restore kept a counter's value past its erasure

**Found by** an independent test of the operator's tools.

**How it showed.** A restore without a preview was refused with `"t/1/n/inv" from at least 918273645 to 3`. After that key had been erased and purged, `ebb rewinds` still printed both numbers. They were in every node's tables, the backups and a log.

**Cause.** A job's error becomes part of its record and is logged. An erasure cleared only the expressions in a record.

**Fix.** Only a preview is told the numbers, and nothing stores its answer. A job's refusal names the key alone. Any later erasure takes the numbers out of the records that release 0.6.0 wrote. It cannot reach that release's logs.

I read the other messages that jobs, checks and the audit log store. They have keys, tags, counts and times, but no values. An expression's error can quote a value, but only previews and listings have those.

**Tests.** `TestARefusedRestoreRecordsNoCountersValue` and `TestAnErasureTakesTheNumbersOutOfARestoresRefusal`.
