# A folder of the first release did not start on a full disk

**Found by** an independent model's test of the operator's tools.

**How it showed.** A node of the first release was stopped, and another program filled its disk. This build exited with `identity.new: no space left on device`, beside 64 MiB of ballast.

**Cause.** The new format is stamped before the store opens, and only an open store drew on the ballast.

**Fix.** The stamp draws on it too. A member writes nothing else before its store opens.

**Test.** `TestFolderOfFormat1IsStampedOnAFullDisk`, and real processes on a full file system.

**Cost.** None.
