# Steady traffic kept a repair from ever committing

**Found by** seed 0 of `TestRepairOutlivesItsCoordinatorInEveryStep/the_last_round`, after other changes had shifted its timing. It was one seed of 80.

**How it showed.** Thirteen attempts in a row failed with "a late write changed the fate of too many transactions to tell the ranges inside the fence".

**Cause.** An attempt gives up if more than `MaxUntold` transactions change sides inside its fence, so that traffic does not wait while the ranges are told. That assumed one unlucky write, after which the next attempt would have little to tell.
Traffic can change that many in every attempt. The limit is 4 in the simulator and 50,000 on a node, where this has not been seen.

**Fix.** Each such failure doubles the limit for the job's next attempt. The fence's own time limit still bounds how long traffic waits.

**Test.** That scenario, which shows it only under some timings.
