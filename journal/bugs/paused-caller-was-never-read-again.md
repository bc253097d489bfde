# A caller that had fallen behind was never read again

**Found by** an independent reading of [the credits](../credits.md), and then shown on processes. No release had it.

**How it showed.** One client made 1,500 gets of a 60 kB value at once, eight times. Six times its connection then went dead, and it lost about half a second
in finding that out and dialling again. Release 0.5.0 lost nothing. A write in flight on such a connection would have had to be sent again.

**Cause.** A node stops reading a caller that has 16 MiB of answers waiting, and `refill` resumed it after taking the queue.
With credits, `refill` returns early if there is nothing to write. That is just the state once the answers have gone, and only a request could have ended it.
The test of the pause has a caller that never reads, and that does not ask for credits.

**Fix.** `refill` resumes first.

**Test.** `TestACallerIsReadAgainOnceItHasTakenItsAnswers`.
