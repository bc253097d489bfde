# A torn write and its torn copy stopped the second start

**Found by** reading the log's recovery, and asking what the start after it would see. Release 0.3.0 has the same code.

**How it showed.** One sync often carries several frames, and [its note](../one-sync.md) has a copy of them all. The power fails with the first frame whole only in the copy, and the second whole only in its own place.
The node starts and serves. Its next start refuses the log as damaged, unless that segment has been reclaimed by then: "the log breaks off here". A cluster of one has no other copy to go back to.

**Cause.** Recovery read the segment up to the first torn frame, went on in the copy up to that one's tear, and ended the log there. It wrote the copied frame back and began the next segment at that position.
But writing it back had made the second frame reachable. The next start read that too, so the segment ended later than its successor began.

**Fix.** After taking frames from a copy, recovery reads on in the segment. The log then ends where every later start will find its end. Nobody was told of the extra frames, so keeping them is as right as dropping them.
Writing a trailer over the next frame would also do, but may have to grow the file on a full disk.

**Why no test saw it.** The tests of damage harmed one place at a time. The simulated disk tore each file at one point, so once the note and the frames shared a file, it could not leave a part of both.
It now also keeps or loses each sector by itself.

**Tests.** `TestWriteAndItsCopyTornInAnyPlaces` tears three frames and their copies in all 64 ways, and starts twice. Eight of them failed.
