# A rewind by tag skipped pinned damage for a user with some rights

**Found by** an independent model's test of the clients, which followed the recovery guide on a secure cluster.

**How it showed.** Root pinned all keys, and the first bad writes left the window. Support, with rights over two prefixes, rewound them by tag.
The rewind took back one of three bad transactions, and said that it had taken the one chosen. `ebb pin` told support that there were no pins.

**Cause.** The [fix that looks under pins](default-time-skips-pinned-damage.md) goes by the pins that the client is shown. A node hid another user's pin unless the
caller had `history` over all of it. That fix had been tried only as root.

**Fix.** A pin is shown as far as the caller's rights go, and marked as partial, as freezes and rewinds are.

**Test.** `TestAWiderPinIsShownAsFarAsTheRightsGo`. The finder's script passes.
