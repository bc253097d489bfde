# A pattern with wide classes stopped all scans

**Found by** an independent test of input limits, as a user who could read one row.

**How it showed.** A filter with `(?i)` and 2,000 classes from `a` to U+10FFFF cost a node 35 s of CPU. Sixteen of them held every scan worker long after their callers had gone.

**Cause.** Go's parser folds such a range one character at a time. The limit on a pattern's size was checked after the parse, and counted a class as one part.

**Fix.** That work is estimated from the text before any parse, and bounded for the whole expression. So are Unicode classes such as `\pL`, each of which copies a table.
Parsing once without `(?i)` to measure the classes would miss a range that is repeated inside one class.

**Cost.** An expression may have about eight very wide ranges that ignore case, or 500 Unicode classes. A range that ends in `\x{...}` counts as very wide.

**Test.** Three rows in the table of refused expressions, in `storage/expr`.
