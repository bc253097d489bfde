# A console form could land after its browser had closed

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

## The other forms

A dated form that freezes, releases a freeze or cancels a rewind could still be held for 10 s, and land after a page had shown it not made. That is within the minute that [the promises](../../docs/promises.md) give any such change.
A release names the freeze that its page showed, and a cancel its rewind, so neither can reach a later one. These rules for all forms were weighed, and at first none was built.

| Option | Why not |
|---|---|
| More redirects, or a shorter life for the date | The proxy can hold the last copy. A shorter life only narrows the gap, and shuts out slow links. |
| A ticket in the node's memory, which its next page voids | It misses a listing by another node or by a command, and a proxy often has several nodes behind it. |
| A rewind's ticket for every change | Three more requests would need a field for it, and each listing of freezes would have to wait up to 2 s for tickets and void them in the meta range. |

**Fix.** The last option, which cost less than its row feared. One field of the request's header serves all three, and the ticket is used up where every change gets its audit entry. Tickets have a subject, so a listing of freezes leaves a cancellation's alone, and a look at one rewind only voids those for that rewind.

Two listings had to be kept from voiding the form's own ticket. The front door lists the freezes, or reads the rewind, to check the rights of a user who has them over only some keys, so it passes the ticket along. And the page of a refused freeze lists the others.

**Cost.** One more round trip for each of those forms. A listing of freezes or rewinds, and a look at one rewind, make one more read of the meta range, and wait up to 2 s if such a form is under way. On a link where a redirect takes over 2 s, a page that polls the rewind can void its own cancellation's ticket again and again. `ebb rewinds cancel` needs none.

**Tests.** `TestConsoleFormChangesNoFreezeAfterAListingWithoutIt`, `TestFormCancelsNoRewindThatWasSinceShownRunning` and `TestUserWithRightsOverSomeKeysReleasesAFreezeByForm`. `TestDatedConsoleFormAlsoWaitsForASignOfItsBrowser` listed the freezes before every copy of its form, and so never ended. It now holds only the copy that has a ticket.

**Second reader.** As strict. `TestDatedConsoleFormAlsoWaitsForASignOfItsBrowser` still fails if a dated form does not wait for its browser. The test that replaced the expected failure requires a redirect for each held copy, and covers releases too.
On three processes, with each copy sent to another node, no freeze or release landed after a listing, and both landed at 2.5 s a redirect. Beside a node of release 0.5.0 both worked in every order, without tickets. [Stopping a fix](late-form-stopped-a-fix.md) had been missed.

## Leads from a review

The first two were tried on three nodes.

| Lead | Result |
|---|---|
| An undo's form with a ticket misses an undo that commits during its redirect. | It does, and a second undo is recorded. That [takes nothing back twice](repeated-undo-reverses-a-repair.md): a write made between the two stayed. The same goes for an undo that is still running when the form looks, so this was left. |
| Forms that are sent together void each other's tickets. | Only if a redirect takes over 2 s. Six undo forms needed two redirects each at 0, 0.3 and 1.5 s a redirect. At 2.5 s they needed two to six, and each started once. |
| A void ticket has no test. | `TestConsoleFormWithAVoidTicketIsCheckedAgain` fails if the form is simply given a new one. |
| No test has a dated form wait for a sign of its browser. | `TestDatedConsoleFormAlsoWaitsForASignOfItsBrowser` does. |
