# A rewind of 90,000 keys was refused, and a larger one worked

**Found by** an independent model's test of repairs, and by a stress test.

**How it showed.** The preview was clean, and the start was refused for the size of its spans.

**Cause.** The client chose to send a list by the number of keys, and the server limited the record by bytes.

**Fix.** The client also goes by bytes. The limit is one constant, checked where the preview checks its plan, so a filtered rewind past it is refused at once.

**Test.** `TestRewindOfFewLongKeys`.
