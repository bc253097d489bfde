# One user's previews made another's saved preview impossible to apply

**Found by** an independent test of rights and limits.

**How it showed.** After 256 previews by expression on another prefix, `--apply` failed with "the cluster no longer has the list of transactions".

**Cause.** Making room for a new list counted those of saved previews as unused.

**Fix.** They are spared. To bound them, a user's own oldest previews go once their lists pass 20 million ids.

**Cost.** Storing a new list reads the entries of all saved previews. The meta range may hold that many ids for each user.

**Test.** `TestASavedPreviewsListGivesWayOnlyToItsOwnUsers`.
