# An empty `--endpoints` or `--token-file` fell back to the environment

**Found by** an independent model's test of the clients.

**How it showed.** With an unset shell variable, a command could reach another cluster or act as another user.

**Cause.** An empty flag could not be told from an absent one.

**Fix.** Both are refused when empty. A script that meant the default must leave the flag out.

**Test.** `TestEmptyNamesAreRefused`.
