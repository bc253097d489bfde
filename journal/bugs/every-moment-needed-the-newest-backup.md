# Every moment needed the newest backup

**Found by** an independent test of backups.

**How it showed.** A job copied the folder while a schedule ran, `data` before `manifests`, and a range split meanwhile. No moment of the copy could be restored, though all the early ones had every file. `backup list` exited with 0.
Deleting the newest manifest, as the manual advised, did not help, since earlier ones shared its missing records.

**Cause.** A restore takes the users and the audit log from the newest manifest's records, and had nothing to fall back on.

**Fix.** Each thing comes from the newest backup that has it whole, down to the moment's own.

| What | Comes from | If later backups are lost |
|---|---|---|
| Users, the audit log, later rewinds' ids | The newest records that can be read | A revocation may be lost, so users are suspended, as after a recovery. That is also new for a manifest that has been deleted. |
| The number of erasures, doubts about dates | The newest manifest that can be read, even if its records cannot | The file that marks a list as written still counts. |
| The erasures | Their list | The restore is refused. Falling back here would give erased data. |

Listing now checks the files of each chain's newest backup, and of those that its catalog lacks. Checking every backup would read over a thousand manifests for each day kept.
A new cluster is refused the latest moment at once if that is not whole. Taking the last whole one unasked would hide a lost file.

**Left.** A copy whose catalog was taken after its data, and whose newest backup has no file of its own, is listed as whole. `verify` and the restore name the missing file.

**Cost.** Listing makes up to three more calls to the store for each chain.

**Tests.** `TestAMomentNeedsNoFileOfALaterBackup`, `TestACopyIsListedUpToItsLastWholeBackup` and `TestACopyThatLacksAnErasureGivesNoMoment`.

**Independent test.** Copies were put together from the folder as it was before an erasure and a user's removal, after them, and after an expiry: 48 mixtures of `catalog`, `data`, `erasures` and `manifests`.
The erased key came back only where both `erasures` and `manifests` were from before, and the login only where both `catalog` and `manifests` were. Those are copies of an earlier time. The manual had promised a refusal for the first, and was corrected.
