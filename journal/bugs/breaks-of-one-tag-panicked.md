# Listing one tag's breaks panicked

**Found by** comparing each writer's count with its listing. It was never released.

**How it showed.** `ebb check breaks NAME --only-tag TAG` always panicked.

**Cause.** The code that applies `--quoted` took every flag named `--only-tag` to be repeatable, and this one is not. No test gave the flag.

**Fix.** It handles both kinds.

**Tests.** `TestCheckLeadsFromABadDeployToItsRepair`.
