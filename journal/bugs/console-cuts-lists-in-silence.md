# The console cut lists without a word, and had seven smaller faults

**Found by** an independent model's test of the console.

| How it showed | Cause | Fix |
|---|---|---|
| The timeline listed 20 of 57 rewinds | A limit with no note | It says so, and links to the rest of the log |
| A preview of eight spans said "and 2 more" | It used the short form that lists use | Whoever confirms sees them all |
| "188 more" fields were 288 | Only those in the page were counted | All are |
| The log did not say what a rewind left, or that it discarded others | The row had neither | It has both |
| On a young cluster, a time from before it began was suggested | The window's edge was taken for a readable time | The cluster's beginning is offered, and a shortened chart says so |
| A refused freeze lost its name | The refusal was a page of its own | It is the form again, filled in |
| Freezing again for less time did nothing | A freeze is only ever lengthened | The page says so |
| "Next page" made now the moment picked | Paging used the parameter that tabs carry | It has its own |
| A first visit read `at=15:50` in UTC | The redirect to a timestamp came before the script gave the zone | The page waits for the zone, and offers UTC to a browser without scripts |
| The page asked for one phrase and the node for another | The phrase was the first span's, and the form reorders spans | Both take it from the form's order |
| A key's first version was "oldest kept" | Nothing looked beneath it | It is "created" if the moment before can be read |

**Tests.** `test/console/truth.test.js`, and "shows every field that differs" in `ledger.test.js`.
