# Small dead ends in the console

**Found by** using the console in Chromium as support would.

| It showed as | Cause | Fix |
|---|---|---|
| A mistyped moment left the Timeline with no field to correct it in. | The field is part of the chart. | An error has a field of its own. |
| A time of day meant yesterday without notice, and `+5m` was "not a time". | The redirect to a timestamp lost what was typed. | The page says "yesterday", and `+5m` is called the future. |
| With two nodes down, pages were nested dial errors, and Health said that other ranges serve. | The message was shown whole. | It is folded under a link to Health, which speaks only of ranges that have a majority. |
| "Every key" collided with a prefix brought from Data. | The script carried both. | A prefix replaces it. |
| Rewinds' lanes pushed clients' tags off the chart. | The busiest tags got the lanes. | Rewinds get the lanes that are left. |
| Rewinds' circles covered each other. | Each lay at its commit. | They move aside along the top. |
| A preview named `ebb rewinds ID` before there was an id. | One table serves both pages. | It names only the flag. |
| A stale Undo form committed an empty rewind. | The form did not say when it was previewed. | It leads to the undo that has committed since. |

**Tests.** The last ones in `test/console/truth.test.js`, `TestAnUnavailableClusterLeadsToHealth`, `TestRewindsTakeNoClientsLine` and `TestCirclesDoNotCoverEachOther`.
