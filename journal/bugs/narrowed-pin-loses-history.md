# Narrowing a pin as the manual advises gave up the history that it held

**Found by** an independent model's test of rewinds and pins.

**How it showed.** An incident had left the window under a pin of all keys. The operator added a pin of one prefix and released the first. Both commands succeeded, and the incident could never be rewound.

**Cause.** A pin without a time started at the horizon, though its help said "the earliest that is readable".

**Fix.** It starts at the earliest time from which other pins cover all of its spans, and its commit depends on those pins. An extension goes by the spans of both, or it could ask for a time that its own keys have lost.

**Test.** `TestPinWithoutATimeHoldsWhatOtherPinsDo`.

**Cost.** Someone who pins the same keys under a new name each day, without `--at`, and then releases yesterday's pin, never lets history go. The command prints the time that the pin starts at.
