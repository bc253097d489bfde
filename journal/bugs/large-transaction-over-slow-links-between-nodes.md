# A large transaction across ranges never committed over slow links between nodes

**Found by** an independent model's test of the core, with each link between nodes held to 10 Mbit/s.

**How it showed.** One small key in one range and 15 MiB in another failed after a minute, and ranges changed leaders on the way. The same bytes in one range committed in 14 s.
At 15 and 20 Mbit/s it took 27 s or more, and failed once. At 30 and 50 it took 9 and 6 s.

**Cause.** No try may commit more than 10 s after it was sent. That is what lets a caller with an unknown outcome stop waiting, and what keeps an abandoned write from landing behind a rewind.
In one range the check comes before the copying. Across ranges it comes at the commit, after the other ranges' parts have been sent and replicated. Each new try copied everything again.

Three more limits stood behind that one, and were found by reading. An attempt lived for 1 s a MiB, and a prepared range could abort it after a quarter of that. Each prepare was timed by its own size, though they share the links. A try's time for its size never grew.

**Fix.** The sender of a transaction of 1 MiB or more renews its try's date every second while it waits. A renewal is dated and vouched for as a new try would be, and names the try and its user.
So the 10 s still count from when the caller was last there. The attempt and its prepares have all of the try's time, and that doubles after each timeout.

| Option | Why not |
|---|---|
| Let the coordinator renew the date | It cannot know that the caller still waits, so a write could land long after an unknown outcome. |
| Allow more time by size | Every range would have to remember retries and rewinds for as long, and the promised 10 s would go. |
| Let a new try take over the last one's locks | It changes how a transaction applies once, and the client must send everything again. |

The finder's script now commits in 27 s at 10 Mbit/s, in six runs of six, in 18 s at 15 and in 14 s at 20. At 5 Mbit/s it took 135 and 233 s. Over TLS at 30 Mbit/s in all, the Go client took 18 s and etcd's 23.

**Cost.** A new request, which is sent only at cluster version 3 (`TestNothingIsRenewedBelowVersion3`). A sender asks the try's node for the version in place of its first renewal,
since the meta range may lie behind the same crowded links. During an upgrade such a transaction still fails, as it does from a client of the second release.
A large attempt that is stuck may hold its locks for 2 s a MiB, and up to eight times that in later tries, where it had a quarter of a second. It loses that while one of its ranges has no leader.

**What is left.** A saturated link still makes its sender look slow. It hands its leaderships over, which can waste a try.

And the keys of a part that is prepared stay locked while the rest is copied, so a get of one can time out on a sound cluster (`TestGetTimesOutBehindALargeTransactionOnASlowLink` is expected to fail).
Other keys and reads from before the transaction are served. Letting a reader abort the attempt would bring this bug back. Letting it raise the commit's timestamp at the anchor would not, but changes the commit protocol, and was not tried.

**Tests.** `TestLargeTransactionAcrossRangesCommitsOverSlowLinks` needs root and `-tags long`. `TestLargeTryIsRenewedOnlyWhileItsSenderWaits`, `TestRenewalIsDatedByItsOrigin`,
`TestLateRefusalEndsTheRenewalOfATry` and `TestRenewalRaisesOnlyTheDateOfItsOwnTry` keep the bounds. The transactions of the simulator's seeds are too small to be renewed.
