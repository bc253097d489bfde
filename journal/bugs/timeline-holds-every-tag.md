# One console page took a node to four times its memory

**Found by** an independent model's stress test.

**How it showed.** After a million puts, each with its own tag, the timeline took a node with `--memory 256MiB` from 155 to 1,125 MiB.

**Cause.** `Client.Activity` kept every bucket, and then made a line of 120 counts for every tag, inside the node, for a page that shows 12.

**Fix.** Buckets go into lines as they arrive. With `MaxTags`, 4,000 for the console, a reading that meets more tags only ranks them, by the Space-Saving
method, and a second counts the busiest exactly and sums the others. One reading would have given wrong totals for a tag that was forgotten and came
back. The writes before the chart are counted only for the chart's tags.

**Cost.** Above 4,000 tags the page reads twice, and does not say which tag appeared last.

**Test.** `TestActivityKeepsOnlyTheBusiestTags`, in `client`.
