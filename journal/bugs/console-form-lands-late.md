# A console form started a rewind after its browser had closed

**Found by** an independent test of [the dating of plain HTTP writes](../dating-plain-http-writes.md), which had left the console out. 0.4.0 has the bug too.

**How it showed.** A link failed as the form was sent, and its sender closed the connection. `ebb rewinds` listed nothing, so the key was repaired by hand and written again. The link returned, and the close was lost. The rewind started 25 s after its sender had gone, and took back the later write.

**Cause.** A form counted as sent when it arrived.

**Fix.** Each try of a form's change waits until the browser's machine has acknowledged bytes that were written lately, and no earlier than the form's arrival by the node's clock. It is not sent if the connection has closed.

**Cost.** A form that changes something waits one more round trip. A browser that leaves before the change has been sent now abandons it.

**Test.** `TestConsoleFormWaitsForASignOfItsBrowser`. Its first draft failed with the fix: it sent the form straight after a page, and the node's clock, which moves in steps, had not moved.

## Behind a proxy

That fix took a proxy for the browser, so a form that one had held up still landed.

**Fix.** A form without a date from the last 10 s gets a 307 to its own address with such a date. A browser that still waits sends it again, and a proxy only passes the redirect on.
A date in the page would be hours old by the time that someone confirms. One fetched by the script would leave out browsers without scripts.

**Cost.** One more round trip for each change. A program that posts a form without `Origin` is not redirected, since many follow no redirect of a POST. It counts as an undated HTTP caller.

**Test.** `TestConsoleFormThatAProxyHeldChangesNothing`.

## Within the 10 s

An independent attempt to break that fix had a proxy hold the dated form for 5 s. The browser closed, the list of rewinds was empty, and the rewind then started.

**Cause.** A listing voids the tickets that are out, but the node fetched the form's ticket only once the form had arrived.

**Fix.** The node redirects the form again, with the ticket, and uses only one that the form brings. A void ticket gets another redirect, which nobody follows.
Recording the time of each listing would have made listings writes, and let frequent ones starve every form.

At first no undo could be started, as the tests in a browser showed. Its form lists the rewinds to look for another's undo, which voided its own ticket. It now looks only before it has one.

**Cost.** One more round trip for a rewind. Other forms still have their 10 s, as any dated request does: no node can tell a held form from one on a slow link.

**Test.** `TestConsoleFormStartsNoRewindThatAListingLacked`.
