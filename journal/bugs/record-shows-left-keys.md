# A rewind's record showed the keys that it left to users with no right over them

**Found by** an independent model's test of the clients.

**How it showed.** `ebb rewinds` gave a tenant's user another tenant's prefix from `--leave`.

**Cause.** The record was trimmed only if some of its spans were hidden.

**Fix.** It is trimmed if any span or any key left is hidden.

**Test.** `TestRecordHidesKeysLeftOutsideTheRights`.

**A second way in.** An independent model's test of the clients then found the same keys in the answer to `rewinds cancel`, and to the start of an undo.
Those two trimmed only the account. Every answer with a job in it now goes through `shown`. `TestNoAnswerAboutAJobNamesLeftKeysOutsideTheRights` shows it.

**The first fix hid too much.** It dropped the account and the reason for a refusal along with the left keys. An independent model's test of the repair's fixes found that such a user's undo
then kept transactions without a word. Those two name no left key, and are shown again: `TestHiddenLeftKeysDoNotHideAnAccount`. It also marked the record as partial, which denied that user an undo's preview and called a whole list of changes partial. Hidden left keys now have a mark of their own.
