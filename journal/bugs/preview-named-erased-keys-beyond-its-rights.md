# A preview named erased keys that its user may not see

**Found by** an independent test of rights, on a secure cluster.

**How it showed.** With `--always-leave outbox/`, a user with rights only over `invoice/` was told that `outbox/customer-4711/` had been erased.

**Cause.** A preview reports the erased spans among the keys that it leaves. The front door hid the writes there, and passed that notice on whole.

**Fix.** Every answer that the front door vets has its erased spans cut down to the keys whose rewinds the user may see.

**Cost.** None.

**Test.** `TestPreviewNamesNoErasedKeyBeyondItsUsersRights`.
