# An undo's pin showed its user the keys that others had pinned

**Found by** an independent model's test of the fixes to pins, with logins, before any release had it.

**How it showed.** Root had looked at an undo's preview in the console. A user with only `rewind` over `a/` then ran that undo, and `ebb pin` listed every pinned span in the cluster as the job's.

**Cause.** [A fix](preview-of-a-pinned-repair-holds-nothing.md) had a job take over what its previews hold, and took any user's preview for its own. An owner who may read none of a pin is shown all of it.

**Fix.** A job takes over only its own user's previews, which hold only keys that the user may see.

**Test.** `TestAJobTakesNoKeysFromAnotherUsersPreview`.
