# A revert keeps a key that several of its adds made (open)

**Found by** an independent test of fixes, on release 0.6.0.

**How it showed.** A bad transaction put an invoice, and added to a balance that did not exist. After its revert, the balance existed and held 0. A rewind would have left it absent.

**Cause.** A revert takes an add back by adding its opposite, and any add makes its key exist.

**Fix.** If a key was absent at the fix's time, and the chosen add is its only write since, the revert deletes it. A good add that comes while the fix runs turns the deletion back into an add, as any change to a component's keys does.

**What stays open.** A key that several chosen adds made, or that was deleted and then added to since the fix's time, is left at 0. Every sum is right, and `--changes` lists the key. Three ways were worked through, and none was built.

| Way | Why not |
|---|---|
| Delete the key in one transaction of the fix | All that added to it would go or stay as one. Transfers among new accounts would join into a group past the limit, and a revert that works today would leave them all. |
| Give the deletion a link for each transaction | A later rewind of one of them would find a deletion, and not its amount. |
| Store an add whose version does not exist | A replay of the chain gives 0 where the stored version says absent, so replicas could differ. It needs a new kind of write in every reader of chains. |

**Tests.** `TestRevertDeletesAKeyThatItsAddCreated`. `TestRevertDeletesAKeyThatSeveralAddsMade` is expected to fail.

**What the fix broke at first.** A key that a rewind had removed also passed for absent. An independent test reverted an add to one, and the deletion then kept the rewind's undo from bringing a payment back. Such a key now stays at 0.
