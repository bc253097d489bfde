# A revert keeps a key that several of its adds made (open)

**Found by** an independent test of fixes, on release 0.6.0.

**How it showed.** A bad transaction put an invoice, and added to a balance that did not exist. After its revert, the balance existed and held 0. A rewind would have left it absent.

**Cause.** A revert takes an add back by adding its opposite, and any add makes its key exist.

**Fix.** If a key was absent at the fix's time, and the chosen add is its only write since, the revert deletes it. A good add that comes while the fix runs turns the deletion back into an add, as any change to a component's keys does.

**What stays open.** A key that several chosen adds made, or that was deleted and then added to since the fix's time, is left at 0. Every sum is right, and `--changes` lists the key. Three ways were worked through. The first was built, and taken out again.

| Way | Why not |
|---|---|
| Delete the key in one transaction of the fix | It took about ten lines, and the key was gone. But all that added to it then go or stay as one. After a revert of two invoices, an edit of one kept the undo from bringing back the other, and its 70 in the balance. By the code, a group of over 10,000 keys would also be left whole, where a revert works today. Both are worse than a 0. |
| Give the deletion a link for each transaction | A later rewind of one of them would find a deletion, and not its amount. |
| Store an add whose version does not exist | A replay of the chain gives 0 where the stored version says absent, so replicas could differ. It needs a new kind of write in every reader of chains. |

**Left to try.** The third way can be made safe by a mark on the fix's links, which says that the key is absent if the add leaves it at 0. A replay then agrees with the stored version, and each transaction keeps its own link. It changes what is stored, so it needs a gate. Every reader that takes an added version to exist must learn of it: the replay, the abridging of long chains, a repair's ledgers, backups, feeds and the clients. That was not built.

**Tests.** `TestRevertDeletesAKeyThatItsAddCreated`, and `TestUndoOfARevertPartsTheAddsThatMadeAKey`, which the first way fails. `TestRevertDeletesAKeyThatSeveralAddsMade` is expected to fail.

**What the fix broke at first.** A key that a rewind had removed also passed for absent. An independent test reverted an add to one, and the deletion then kept the rewind's undo from bringing a payment back. Such a key now stays at 0.
