# A fix without a preview committed beside unjudged rows

**Found by** an independent test of the operator's tools.

**How it showed.** `ebb fix --set tax=value.net*2 --yes --no-preview` fixed one row, left another that had no `net`, and exited with 0. With `--yes`, such a row must stop the fix unless `--skip-unjudged` is given.

**Cause.** The rule was part of showing the preview.

**Fix.** Without `--skip-unjudged`, the command works out a computed fix first, even if it is not to show that, and applies the same rule. The job could have refused instead, but that needs a new field and a gate, and the command would still need this way until the gate opened.

**Cost.** One more reading of the rows. On a busy machine, three runs over 300,000 rows took 1.9 to 3.4 s, against 1.9 to 2.4 s with `--skip-unjudged`. For one row both took about 0.1 s.

**Test.** `TestAnUnjudgedRowStopsAFixWithoutAPreview`.
