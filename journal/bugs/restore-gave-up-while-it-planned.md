# A restore gave up while it planned

**Found by** a script whose five seconds of storage outage, meant for the load, once fell into the plan.

**How it showed.** `ebb init --restore` ended with the storage's error after about three seconds. Nothing was lost, and the same command then worked.

**Cause.** Only the founders' loaders waited an outage out. The node that reads the manifests, users and erasures gave each call five tries.

**Fix.** Both share one rule. Once the storage has answered a call, every later one is tried until the restore's two minutes without progress are up, and the command shows why it waits.
Waiting from the first call was the other way, but a mistyped endpoint would then take minutes to report.

**Test.** `TestRestoreOutlastsAnOutageOfTheStoreWhileItPlans`.
