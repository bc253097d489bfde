# An upload that was altered on its way to S3 passed for a backup

**Found by** an independent test that went by the manual alone.

**How it showed.** A proxy changed one bit of one upload. That backup succeeded, so did the next, and neither could be restored.

**Cause.** Uploads had an unsigned payload and no checksum, on the ground that a backup's files carry their own. Those are checked only when a file is read, which is too late.

**Fix.** Every object and every part carries `Content-MD5`. The store refuses an altered one, and the backup writes the file again. Every server of the protocol knows that header, which is not so of the newer `x-amz-checksum` ones.

**Cost.** MD5 of every byte that is uploaded, after compression. It was not measured.

**Test.** `TestAnUploadThatIsAlteredOnItsWayFails`.
