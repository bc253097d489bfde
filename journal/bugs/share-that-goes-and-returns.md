# A share that went and returned could cost every older backup

**Found by** asking, of each call to the store, what follows if only that one meets the bare mount point.

**How it showed.** We had [thought](erasure-misses-an-unmounted-share.md) that some data files would be missing. Those are in fact looked for before the manifest is written. The harm was elsewhere:

- The sweep after a full backup read no catalog and no manifests. It then listed the share, took every earlier chain for a leftover, and deleted it.
- A restore listed no erasures, and would have brought back the keys that had been erased since the last backup.
- A manifest, the catalog or a list of erasures could be written to the mount point. By our reading, the backup or the erasure was then called complete, and a catalog there made the mount point pass for the share from then on.

**Cause.** Both earlier fixes looked for the share, and then acted by its path. A missing share gives no error. It reads as empty, and takes writes.

| Option | Verdict |
|---|---|
| Read the manifest and the catalog back | Not built. The share may still be away, and they are then found where they were written. |
| Look before and after every call | Not built. The share can go and return between the two. |
| Compare device numbers | Not built. They differ between nodes, and may change with each mount. |
| **Open the folder, look for the catalog or the manifests through that handle, and make the call through it too** | Chosen. The handle stays with the file system that it was opened on. It costs each call two more system calls. |

Only the first claim of a URL may write to a folder that has neither. The URL now counts as used as soon as the request is accepted, so the job cannot claim the mount point after the request has claimed the share.
No file can stray any more, so a scheduled backup keeps the files that it has finished.

**What is left.** A URL that is [first used while its share is away](first-backup-claimed-a-bare-mount-point.md).

**Tests.** Those in `backup/share_test.go` take a real folder away for every stretch of calls in turn. `TestAShareThatComesAndGoesGetsWholeBackups` does so at random under a real node.
Both swap a symbolic link. Once, on three nodes, a bind mount at `--backup-root` was taken away 144 times during 150 backups and six erasures.
Of the backups, 54 failed and said so. The mount point stayed empty, the backups verified, and a restore had the last write and none of the erased keys. No NFS mount was tried.
