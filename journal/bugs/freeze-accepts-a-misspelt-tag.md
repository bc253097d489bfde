# A freeze accepted a misspelt tag in silence

**Found by** using the console in Chromium as support would.

**How it showed.** The freeze was listed as in force while the deploy went on writing. The command did the same. An error in the form also hid the list.

**Cause.** Nothing compared the names with the writers.

**Fix.** Once the freeze is in force, each tag, prefix and user is looked for in the history of its keys, and any that never wrote is named. It is not refused: the search could delay the freeze, needs another right, and a deploy can be frozen before its first write.

**Tests.** `TestAFreezeWarnsOfAWriterThatNeverWrote`, and one in the browser.
