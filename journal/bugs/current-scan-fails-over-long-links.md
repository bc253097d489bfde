# No current scan across ranges succeeded at round trips of over 250 ms

**Found by** an independent model's test of transactions.

**How it showed.** Three idle nodes were 280 ms apart. A scan of three keys failed after 30 s with "the read's hold on range 3 was broken".

**Cause.** A hold lasted 500 ms. Its answer waits for an echo, so the release comes two round trips or more after it was granted.

**Fix.** After a try whose releases took over 100 ms, the next asks for a hold that is longer by twice that, up to 1.5 s more.
The time that the holds took would be the wrong measure: they also wait for writers, and one stuck lock would then keep the other ranges' writers waiting longer.

**Cost.** At such distances the first try is wasted, and a reader that dies can hold writers off for 2 s.

**Test.** `TestACurrentReadAcrossRangesOverLongLinks`.
