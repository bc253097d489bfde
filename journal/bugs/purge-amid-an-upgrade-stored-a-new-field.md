# A purge amid an upgrade stored a field that old nodes could not read

**Found by** an independent test of the operator's tools. No release has it.

**How it showed.** At cluster version 4, somebody rewound with both `--only-transaction` and `--where`, and an erasure of some of those keys came due. From then on `ebb rewinds` failed at every node of 0.4.0, also after going back.

**Cause.** Below version 5 such a rewind's record keeps no expression. The purge assumed that a record has one of two, found the first empty, and wrote its note of removal into the second, which is new.

**Fix.** A record with no expression is left alone.

**Cost.** None.

**Test.** `TestErasureGivesNoExpressionToARewindThatKeptNone`.
