# A preview was silent about the good writes that relied on the damage

**Found by** an independent trial of a billing service.

**How it showed.** A preview had no warnings, and its rewind orphaned 1,892 postings. `--doubtful` listed them all, but neither the preview nor the result mentioned it.

**Cause.** The search is made only on request, and only the console pointed to it.

**Fix.** Previews and results, in text, JSON and the console, say that such writes were not looked for, and how to list them.
Searching in every preview was not chosen: it reads every version since the rewind's time in all keys, where a preview reads only the damage.

**Test.** `TestARepairSaysHowToListWhatReliedOnTheDamage`.
