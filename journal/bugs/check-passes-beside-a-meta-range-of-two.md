# `status --check` passed while the meta range had two voters

**Found by** an independent model's test of the operator's tools.

**How it showed.** A cluster of one grew to three over a slow link. The check passed once the users' ranges had been copied. The first node then lost its disk,
and the meta range never served again.

**Cause.** The test for a range that cannot spare a node was written twice. The meta range's copy looked for members that were down or behind, and not for too few.

**Fix.** Both kinds of range ask `short`.

**Test.** `TestMetaRangeOfTwoVotersIsNotHealthy`.
