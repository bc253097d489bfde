# Replacing root's token denied every reader, and a grant ended an export

**Found by** independent models' tests of the clients and of the operator's tools, and a reading of the documents.

**How it showed.** While a new root token was being copied round, every scan across ranges by a user with only `read` was denied. Giving such a user one more prefix ended its running export.

**Cause.** A permit was signed with the node's own copy of root's hash, and with the user's whole record.

**Fix.** Each user's record has a secret of its own, and each grant says since when its keys have been readable. A permit covers the grants that are older than its timestamp.
The meta leader gives existing users a secret once the cluster is at version 3. Until then permits are signed as before, and those stay valid.

Accepting the previous hash too was suggested, but a node that lacks the new file cannot check what an updated one signs. The nodes' key changes at each renewal, and a user knows its own token's hash.

**Cost.** Two stored fields, from cluster version 3.

**Test.** `TestAPermitOutlivesAGrantAndRootsToken` and `TestUsersGetPermitKeysWithTheVersionThatHasThem`.
