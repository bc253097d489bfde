# A cut-off pair with wrong clocks had sound dates refused

**Found by** an independent model's test of the fixes to dates.

**How it showed.** Two nodes of five were cut off, and their wall clocks were 3 s wrong for 5 s. After they returned, every date from then until their return was refused, though the rest had been right throughout.

**Cause.** Nodes that reach no majority note a doubt if all the clocks that they do reach disagree with the time. The note went on record whatever the majority said later.

| Option | Verdict |
|---|---|
| Drop the note if the meta range has confirmed the time without a break | A pair that was paused sees the same clocks, and its writes are stamped early while the rest confirm their own time. |
| Drop it when most clocks bear the time out | The paused pair has been lifted by then, so they do. |
| Also ask that the node's own time has not leapt by half a second since the note | Built. |

**Fix.** Such a note is provisional, and the node asks every second until enough clocks answer. Its clock says since when it has been steady.

**Tests.** `TestCutOffPairWithWrongClocksLeavesNoDoubt`. `TestCutOffPairWithWrongTimeLeavesADoubt` holds the other side, with a planted fault.

**What still leaves a doubt.** One of the pair restarts before it has heard the rest. It has then lost the time that it stamped by, and nothing shows whether that or its wall clock was wrong.
`TestRestartInACutOffPairWithWrongClocksLeavesADoubt` is expected to fail.
