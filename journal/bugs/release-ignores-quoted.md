# `pin release` and `freeze release` ignore `--quoted` (open)

**Found by** an independent model's test of the clients.

**How it shows.** A listing prints the name `"a b "` in quotes. Releasing that with `--quoted` says that there is no such pin. The bare name works.

**Cause.** `--quoted` is applied to keys, values, tags and users, and not to these names. No fix has been tried; it must read the name alike when it is added.

**Test.** `TestReleaseIgnoresQuoted` is expected to fail.
