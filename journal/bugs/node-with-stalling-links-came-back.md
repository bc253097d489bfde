# A node whose large packets stalled kept coming back

**Found by** an independent test of faults in the network. It dropped one node's packets of over 1,400 bytes to its two neighbours, under transactions of 3 KB. About ten of 2,200 timed out, in bursts 30 to 40 s apart. A plain cut failed none.

**Cause.** The connections went over to [small segments](../small-segments.md). The kernel joined those into large packets again, which the filter dropped, and then repeated them singly, which passed.
So a large message arrived, but 200 to 600 ms late. The node's tests of its links passed, and it did not stand aside. Its heartbeats stalled behind its entries, so it did find itself [slow](../slow-nodes.md), and gave up its leaderships.
A follower sends nothing large, so its figures then mended. After its 10 or 20 s of proof it led again, and stalled again.

**A wrong guess.** I expected a node that stood aside, and that one lucky test brought back. Its log showed that it never stood aside, and that nearly every test passed.

**Fix.** A slow node tests all its links each second, and times the padded message against the empty one. While that takes 150 ms longer on most links, a node that is slow for its network has not recovered.
The tests make no node slow by themselves, so they cannot cause an election.

**Cost.** A slow node sends 10 KiB each way on each link, each second. A link of under about 1 Mbit/s counts as stalling.

**Test.** `TestANodeWhoseLargeMessagesStallLeadsNothingUntilItIsMended`.
