# The console refused the moment picked on its own timeline

**Found by** an independent model's test of the console, in a browser, with two of three wall clocks a minute wrong.

**How it showed.** After a click on the timeline, each other tab said that the date might name the wrong moment, and to pick one on the timeline.

**Cause.** A field shows a timestamp as a date, and the next link carries the field. It kept the timestamp only inside a doubt on record. But every date is refused while the clocks disagree,
also one from before the doubt, which is where the damage lies. The rule for refusing had been written a second time, and differently.

**Fix.** The page asks `CheckDate` about the present, as the next page will. Unless that passes within a second, its fields hold timestamps.

**Cost.** A page with a time in it has the nodes' clocks read once.

**Test.** `TestConsoleOffersNoDateThatItWouldRefuse`.
