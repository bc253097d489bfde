# Stripes raced on the list of neighbours

**Found by** the race detector in CI. No release has it.

**How it showed.** One stripe listed the neighbours, to see which had echoed a read of the past, while another added one.

**Cause.** Only adding took the lock, since until [that echo](stray-node-gives-erased-history.md) the list had been read only between the stripes' runs.

**Fix.** Listing takes the lock too, which costs a stripe one lock in a turn.

**Test.** `TestOneStripeListsPeersWhileAnotherMeetsThem`, under the detector.
