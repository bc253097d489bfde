# An additive revert did not name a job that had recomputed the balance

**Found by** an independent test of fixes, on release 0.6.0.

**How it showed.** A bad transaction added 50 to a balance of 100, and a job put 100 again. `--revert --additive value` left 50, and its preview named no later writer. The tester also suspected that a job which ran between a dry run and `--apply` was never named, and that was so.

**Cause.** Later writers were gathered only for the keys that the fix puts, and it takes an add back by an add. And only a preview gathered them, as of its snapshot.

**Fix.** They are gathered for every key, once for each. Each has the time of its first write, and the running fix goes on gathering them into its fence. One that began after the snapshot refuses a saved preview, since only a person can tell whether it set the amount outright. Any other fix names it in its record, and in a warning.

**Options that lost.** Holding each transaction whose amount is put after the snapshot would leave every busy account, which is what `--additive` is for. Refusing every fix would fail `--yes` whenever a service first touched a damaged account during the run, though nobody had read the names.

**Cost.** A saved preview can now be refused, and must then be made again. A writer is a tag and a user, and only the first 32 in order are followed.

**Test.** `TestAdditiveRevertNamesEveryLaterWriter`.
