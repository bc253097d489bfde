# The new command had a node of 0.4.0 run a recovery

**Found by** an independent test of the operator's tools.

**How it showed.** Two nodes of three were upgraded and then lost. `ebb ranges recover` succeeded, and said that erasures would wait for a confirmation. They did not, and a removed user's token worked again.

**Cause.** Only a new node checked the builds, and none remained.

**Fix.** A node names its build in its answer to the client's probe, and the client refuses one that does not. It costs one field.

**Test.** `TestClientHasNoOldNodeRunARecovery`.

**Second reader.** When recoveries came to need release 0.6.0, the test kept its nodes at version 4, and so would have passed with the old bound. They now have version 5.
