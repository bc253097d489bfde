# A rewind without a T was too old, because its search trusted a pin that had gone

**Found by** the simulator, in one of some thousands of new seeds.

**How it showed.** A rewind by tag chose a T that was 260 ms before the window, three times, and was then refused as too old.

**Cause.** A node's policy still listed another rewind's pin. The client's own pin at that time was refused, but it took that for the left keys' lack of history, and the ranges had yet to collect.

**Fix.** The client then asks for a pin of only the keys to switch. If that is too old as well, it searches from the time that the refusal names.

**Test.** `TestSearchForToDropsAPinThatHasGone`.
