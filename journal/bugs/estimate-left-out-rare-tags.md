# An estimated summary left out whole tags

**Found by** an independent test of reads of the past.

**How it showed.** An import wrote six million invoices, and eight deploys then changed three each. `ebb diff --summary` named four of them, with 4 or 8 keys each, and called that the total.

**Cause.** Past 131,072 changed keys in a range, the count keeps only some hashes, whatever their tag. A tag with no key left was then dropped, although its writes had been counted.

**Fix.** The count also collects all the keys of each tag that has at most 256. If it had to thin, it runs again with those keys set apart, and they are compared exactly, as rewound keys already were. Any other tag that wrote is listed even if the sample has none of its keys.

Keeping a rare tag's keys within the one pass would be quicker. But a later write by another tag may have been passed over by then, so the wrong tag would get the key.

**Cost.** A range that is thinned and has a rare tag reads its index of changes twice, and compares up to 32,768 more keys. An estimate can list, with no keys, a tag whose writes have all been overwritten.

**Tests.** `TestAnEstimateOfALargeRangeLeavesOutNoTag`.
