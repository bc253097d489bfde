# A rewind of a long list was too old though each key was pinned

**Found by** an independent model's test of the clients, with 110,000 keys in two pins.

**Cause.** The job has a few spans around its list, and pins and fences those. They took in the gaps between the pins' spans, whose history had gone.

**Fix.** If named pins hold every listed key, the client cuts the spans down to them. A token then names the list without its spans, so that a retry is recognized whatever has become of the pins.

Cutting them on the node would have needed it to check each piece against the pins, also after a takeover.

**Test.** `TestPinningEachListedKeyIsEnoughToRewindThem`.

**Cost.** One more request for each rewind of a list.

**The undo had the same gap.** An independent model's test of this fix pinned each key at the commit, as the manual says, and lost the undo for good: it reads the job's spans, and those had been cut only to pins that
were there at the start. A pin at a listed rewind's commit now also holds each of the job's spans that it touches. It holds more keys than were named, as the pin of any long list does.
The test is `TestPinningEachListedKeyKeepsTheUndo`.

**That fix showed one tenant another's key.** Rights were checked before the pin was widened, so a user with one prefix could pin it at root's commit, hold nine other tenants' history, and read a bound of the outline in the answer.
An independent model's test of it found that. The outline now goes only to the rewind's own user and to administrators of it (`TestAPinAtAnothersListedRewindTakesInNoOtherKeys`).

**A pin from earlier still lost the undo.** Now any pin that holds the commit is widened, if the keys between can be read at its time. For pins that were there first, the client cuts the job's spans down to them, whatever their time.
The cost is that more pins hold keys that were not named.

**Another user's pins lost the undo too.** The outline now also goes to anyone with the `history` right over all of it, who could have read it in the record and pinned it by hand. That takes one field of a request.
The test is `TestAnothersPinsKeepTheUndoOfAListedRewind`.

**Still open.** A pin is not widened if its user lacks that right between some of the keys (`TestPinsWithoutARightBetweenTheKeysLoseTheUndoOfAListedRewind`). Nor is one from before the rewind, if the pins then held only part of the list (`TestPinsOnBothSidesOfAListedRewindLoseTheUndo`); adding it again within the window mends that.
An undo of only the pinned keys cannot tell whether it has the whole list, which is dropped when its job ends, and would undo part in silence. To keep each list of up to 256 MiB in the meta range for as long as a pin may last would stall it.
