# A preview by tag replayed a good counter's whole day in memory

**Found by** an independent model's test of the fixes to repairs.

**How it showed.** A counter had 1.5 million good adds in the window, and another key one bad put. The preview of that put took a node of 256 MiB from 184 to 354 MiB.

**Cause.** [The search for older damage](damage-before-the-window.md) built the chain of each key that held a sum, and then copied it. Its only bound was the planner's, two million writes.

**Fix.** The search walks down a key's versions and holds none. Only at a rewind's version does it need a chain, and then only of what lies beneath.
If that has over 16,384 writes, the key counts as one that cannot be checked. The first case now goes from 186 to 188 MiB.

| Option | Why not |
|---|---|
| Bound every chain | Each busy key would be unchecked, though few have been rewound. |
| Work out the switches while walking down | It would be a second copy of the rule, for a warning. |

**Test.** `TestOldWritesThatAValueRestsOnAreFoundOrDoubted`, in which 100,000 adds took 108 MiB.

**Cost.** A busy key that has been rewound in the window is counted, and its old writers are not named.
