# An additive revert did not name a job that had recomputed the balance

**Found by** an independent test of fixes, on release 0.6.0.

**How it showed.** A bad transaction added 50 to a balance of 100, and a job put 100 again. `--revert --additive value` left 50, and its preview named no later writer. The tester also suspected that a job which ran between a dry run and `--apply` was never named, and that was so.

**Cause.** Later writers were gathered only for the keys that the fix puts, and it takes an add back by an add. And only a preview gathered them, as of its snapshot.

**Fix.** They are gathered for every key, once for each. Each has the time of its first write, and the running fix goes on gathering them into its fence. One that began after the snapshot refuses a saved preview, since only a person can tell whether it set the amount outright. Any other fix names it in its record, and in a warning.

**Options that lost.** Holding each transaction whose amount is put after the snapshot would leave every busy account, which is what `--additive` is for. Refusing every fix would fail `--yes` whenever a service first touched a damaged account during the run, though nobody had read the names.

**Cost.** A saved preview can now be refused, and must then be made again. A writer is a tag and a user.

**What the first fix missed.** It followed only the first 32 writers in order of name, and said nothing of the rest. An independent test had 40 pods put a balance, and a job that recomputed it was neither named nor refused.
Keeping the latest 32 would have taken a dropped writer for a new one, and still left a preview incomplete. So up to 1,000 are named, and a revert with more is refused. `TestAdditiveRevertNamesEveryLaterWriter` has both cases.

**Test.** `TestAdditiveRevertNamesEveryLaterWriter`.
