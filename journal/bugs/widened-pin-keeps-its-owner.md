# A user could release what root had added to the user's pin

**Found by** an independent model's test of the clients, with two people following the recovery guide.

**How it showed.** Support pinned `invoice/` under the incident's name, and root widened that pin to all keys. Support's release then gave up payroll's history.

**Cause.** An extension kept the pin's owner, and an owner may release a pin whatever it holds.

**Fix.** A pin passes to whoever widens it. Checking the owner's rights at the release was the other way. It would stop users from releasing their own pins after losing a right, and a scan's pin rests on a permit and not on a right.

**Test.** `TestOnlyItsOwnerOrAnAdministratorChangesAPin`, which had asserted the old owner.

**The first fix was not enough.** It passed the pin only if the new keys lay outside the stored spans. An independent model's test of the operator's tools pinned 302 listed keys,
whose stored spans had been widened over payroll's, so root's addition seemed to add nothing. A pin now passes to whoever adds its name again, which also keeps
an administrator's longer lifetime from being ended by the old owner. The test is `TestNoUserReleasesWhatAnotherHasPinned`.
