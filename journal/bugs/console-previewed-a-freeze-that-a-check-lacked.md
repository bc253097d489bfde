# The console previewed a freeze that a check would not have

**Found by** an independent test of the console.

**How it showed.** With the books out of balance, the preview of a sum said that it would freeze, and the declared check froze nobody. A preview under the name of an existing check said nothing of that. Confirming it switched the check's freezing off, or was refused only then.

**Cause.** The preview totalled each term, but never added the terms up. It did not look for a check of that name.

**Fix.** It adds them up in each group, and shows the freezing that will result. If the groups are too many for that, it says that it cannot tell. It shows what it would replace, keeps the length of that check's freezes, and refuses another rule at once. The form carries the settings that it saw, and is refused if they have changed.

**Tests.** `TestConsolePreviewsTheFreezeThatACheckWillHave`.
