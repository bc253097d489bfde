# `ebb dev --retention` discarded history without asking

**Found by** an independent model's test of the operator's tools.

**How it showed.** On a folder that already had a cluster, a shorter retention was applied at once. `ebb retention` asks first.

**Cause.** `dev` passed its settings straight to the cluster, whether it had founded it or resumed it.

**Fix.** For a resumed cluster it goes through the code of `ebb settings`, with the same question and the same `--yes`.

**Test.** `TestDevAsksBeforeItShortensTheRetention`.
