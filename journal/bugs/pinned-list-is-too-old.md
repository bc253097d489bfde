# A rewind of a long list was too old though each key was pinned

**Found by** an independent model's test of the clients, with 110,000 keys in two pins.

**Cause.** The job has a few spans around its list, and pins and fences those. They took in the gaps between the pins' spans, whose history had gone.

**Fix.** If named pins hold every listed key, the client cuts the spans down to them. A token then names the list without its spans, so that a retry is recognized whatever has become of the pins.

Cutting them on the node would have needed it to check each piece against the pins, also after a takeover.

**Test.** `TestPinningEachListedKeyIsEnoughToRewindThem`.

**Cost.** One more request for each rewind of a list.

**The undo had the same gap.** An independent model's test of this fix pinned each key at the commit, as the manual says, and lost the undo for good: it reads the job's spans, and those had been cut only to pins that
were there at the start. A pin at a listed rewind's commit now also holds each of the job's spans that it touches. It holds more keys than were named, as the pin of any long list does.
The test is `TestPinningEachListedKeyAtTheCommitKeepsTheUndo`.

**That fix showed one tenant another's key.** Rights were checked before the pin was widened, so a user with one prefix could pin it at root's commit, hold nine other tenants' history, and read a bound of the outline in the answer.
An independent model's test of it found that. The outline now goes only to the rewind's own user and to administrators of it (`TestAPinAtAnothersListedRewindTakesInNoOtherKeys`).

**Still open.** Only a pin at the commit itself is widened. One from earlier, or by another user, still loses the undo (`TestEarlierPinOfEachListedKeyLosesTheUndo`). Widening for every later rewind would not cover a pin that was there first.
The right fix is an undo that reads only the listed keys, but the list is dropped when its job ends. I had no time to try that.
