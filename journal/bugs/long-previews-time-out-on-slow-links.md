# A filtered preview's changes could not be listed over a slow link

**Found by** reading the transport after [a test of it failed in CI](transport-tests-race-their-link.md), and then shown on real processes.

**How it showed.** `ebb rewind --tag-prefix import --dry-run --changes`, over 600 values of 10 KB, exited with 5 at 2 Mbit/s while the link was full. At 8 Mbit/s it took 34 s, and 34 MB crossed for 18 MB of answers.

**Cause.** [The fix for slow links](slow-links-time-out.md) gave more time only to `Get` and `Page`. A filtered preview's pages come in another kind of answer, as do a rewind's record and the pins.
Such a call timed out while its answer was arriving. The same fix had made a node keep an answer until the client declines it, and a client declines one only as it begins.
So the unwanted answer crossed whole, and the retry timed out behind it.

**Fix.** Any call of a client may go on while its own answer keeps moving. A longer list of the kinds that count as reads would have missed the next kind.
The listing now takes 73 s at 2 Mbit/s and 18 s at 8, with 18 MB carried in both.

**Cost.** Such a call can outlast its timeout while its bytes move, as a read could already. Below about 130 kbit/s a chunk takes over 2 s, so the link counts as stuck, and calls time out as before.

**Test.** `TestAnyAnswerThatHasBegunMayFinish`.
