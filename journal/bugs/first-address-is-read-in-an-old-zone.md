# The console read a first address in the zone that the browser has left

**Found by** an independent model's test of the clients, in Chromium, after [the fix for typed times](console-reads-another-zone.md).

**How it showed.** A browser's zone changes, and the first address that it opens has a date without a zone, such as `data?at=2020-02-02 15:50`. That is read in the old zone. The page then shows the moment that it has, in the new one.

**Cause.** The server knows the zone only from a cookie, which a page's script renews. It turns the date into a timestamp by a redirect, before any script has run.

**Fix.** The cookie now says only how times are shown. An address with a date and no zone always waits for the script, which asks again with the zone. Forms already named theirs, so they wait for nothing.
A cookie of UTC hid a second case, since it could be the user's choice or the zone that the browser had left. The script now also notes where the browser was.

**Tests.** `TestNoAddressIsReadInTheZoneThatTheBrowserHasLeft`, and "reads a first address in the zone that the browser has moved to" in the browser.
