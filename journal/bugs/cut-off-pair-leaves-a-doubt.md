# A cut-off pair with wrong clocks has sound dates refused (open)

**Found by** an independent model's test of the fixes to dates.

**How it showed.** Two nodes of five were cut off, and their wall clocks were 3 s wrong for 5 s. After they returned, every date from then until their return was refused, though the rest had been right throughout.

**Cause.** A recent fix has nodes that reach no majority note a doubt if all the clocks that they do reach disagree with the time. The note is recorded without asking whether the meta range's leader confirmed the time meanwhile.

**Not fixed.** No fix was tried, for want of time. The note could be dropped if the time has been confirmed without a break since it began, but only the last confirmation is stored.
The fix that caused this stays, since it stopped a wrong answer and this is only a refusal.

**Test.** `TestCutOffPairWithWrongClocksLeavesADoubt`, expected to fail.
