# The console reads a first address in the zone that the browser has left (open)

**Found by** an independent model's test of the clients, in Chromium, after [the fix for typed times](console-reads-another-zone.md).

**How it shows.** A browser's zone changes, and the first address that it opens has a date without a zone, such as `data?at=2020-02-02 15:50`. That is read in the old zone. The page then shows the moment that it has, in the new one.

**Cause.** The server knows the zone only from a cookie, which a page's script renews. It turns the date into a timestamp by a redirect, before any script has run.

**Why it is open.** No fix has been tried. The lead is to let such an address wait for the script, as a browser's very first page does.

**Test.** `TestAddressIsReadInTheZoneThatTheBrowserHasLeft` is expected to fail.
