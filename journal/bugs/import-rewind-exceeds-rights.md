# The rewind that an import printed could be denied to its own user

**Found by** an independent model's test of the clients.

**How it showed.** A user with rights over `account/` and `invoice/` imported a row in each. The printed rewind had `--all`, and was denied. So was the one that any import from a pipe prints as it starts or fails.

**Cause.** The span was the common prefix of the first and last key, whatever the user's rights, and a user had no way to learn those.

**Fix.** A node's answer with the policy tells a user which keys it may write and rewind. The import names the parts of its span that the user may rewind, if they hold every row, and otherwise those that it may write. If a row lands outside these, since the rights have grown meanwhile, it names the whole span. A rewind that is denied is better than one that leaves rows behind.

**Wrong guess.** A prefix for each first byte would still fail for `account/` and `audit/`.

**Cost.** One more request for an import over TLS, which takes up to 3 s while the meta range is down. The new field is only in answers, and is never stored. A node of the second release leaves it out, and the whole span is then printed. A failed try's rewind does not reach what a later try writes with wider rights, and says so.

**Test.** `TestImportsRewindKeepsWithinItsUsersRights`, `TestImportsRewindTakesInRightsGrantedMeanwhile`, `TestExtentKeepsWithinTheRights`.
