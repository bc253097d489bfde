# The rewind that an import prints can be denied to its own user

**Found by** an independent model's test of the clients.

**How it showed.** A user with rights over `account/` and `invoice/` imported a row in each. The printed rewind had `--all`, and was denied.

**Cause.** The span is the common prefix of the first and last key, whatever the user's rights.

**Fix.** None yet, and none was tried. A prefix for each first byte would still fail for `account/` and `audit/`: the command needs the user's rights. Replacing the span with the prefixes works.

**Test.** `TestImportsRewindExceedsItsUsersRights`, expected to fail.
