# A resumed restore skipped the parts that had been taken back

**Found by** following both pieces of advice that an interrupted `ebb restore --in-parts` prints: first the rewind, then `--resume`.

**How it showed.** The command said that the restore was complete, while 49,995 keys still had their damage.

**Cause.** The record says up to which key the restore has come, and a rewind does not change it.

**Fix.** Resuming is refused once a rewind that names the restore's tag has committed or is under way. Starting again from the first key would also mend those keys, but a resume must leave what others have written since to the finished parts. A rewind that takes the writes back without naming the tag counts as such a writer.

**Test.** `TestLiveRestoreInParts`.
