# `pin release` and `freeze release` ignore `--quoted`

**Found by** an independent model's test of the clients.

**How it shows.** A listing prints the name `"a b "` in quotes. Releasing that with `--quoted` says that there is no such pin. The bare name works.

**Cause.** `--quoted` is applied to keys, values, tags and users, and not to these names.

**Fix.** Every command that takes the name of a pin, a freeze, a feed or a user reads it as it would a key.

**Test.** `TestQuotedReadsNamesAsListingsPrintThem`.
