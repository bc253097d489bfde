# In the Go client, a plan with tags, `Untagged` and no time took back the whole window's untagged writes

**Found by** an independent model's test of the clients.

**How it showed.** Five good invoices from before the deploy were deleted, with no warning. The command and the console refused the same plan.

**Cause.** "The filter names only tags, so their first write can stand for a time" was written twice, and the client's copy forgot `Untagged`. The second release has the same mistake.

**Fix.** `Filter.NamesTags` is the one copy, and such a plan is invalid without `To`.

**Test.** `TestAPlanThatChoosesUntaggedWritesNeedsATime`.
