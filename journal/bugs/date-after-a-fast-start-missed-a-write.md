# After a start with fast clocks, a date missed an earlier write

**Found by** an independent test of clocks and restarts, on real processes.

**How it showed.** All nodes started with wall clocks 9 s fast, which were then put right. A date 3 s after a payment was refused for 80 s. After that a read as of it lacked the payment, and a rewind to it took the payment back.
A restore by date goes by the recorded doubts alone, so it would not even have waited.

**Cause.** A doubt began at the last confirmation of cluster time. Clocks that are set back show dates from before that, while the writes are stamped after it.

**Fix.** A doubt also reaches back by as much as most clocks have been behind during it. The meta range's leader records that before it names the undated epoch, and again if the lag grows.
A node that cannot be sure of having every doubt applies the same rule to the clocks that it can read.

Starting the doubt at what the clocks show when the leader notices would miss the dates shown while the meta range was down. Taking the lower of two clocks would let one wrong clock beside a dead node refuse all history.
The first fix went by a majority of the clocks that answered. An independent test then had an hour of dates refused by two slow clocks of five, beside two dead nodes. It now takes a majority of all, or every one that answers.

**Cost.** If most clocks are wrongly set back by a day, even briefly, that day's dates are refused until `ebb clock attest`. Timestamps still work.

**Test.** `TestDateThatClocksShowAfterAFastStartIsRefused`, and `TestLagNeedsMostClocksOrAllThatAnswer`.
