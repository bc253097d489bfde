# A draft's preview showed keys that its user might not read

**Found by** an independent test of rights, on release 0.6.0.

**How it showed.** A user with `history` over two prefixes listed the changes of a stored draft, and got the values of counters and of outbox rows, past ones too. It could use a draft that it had stored before a revocation, one whose outline it had altered, or an administrator's, whose id was in a partial record. A refusal also quoted a key of another user's draft.

**Cause.** Rights were checked over the spans of the request. But the guard adds the always-left keys to a question, and a draft may name those. The guard then filtered the answer's transactions and lowered numbers, each by its own code, and not its changes or conflicts.

**Fix.** Every request that uses a stored draft needs `history` over all the keys that the draft names. The guard asks its own node, and its refusal names no key. `shown_preview.go` alone filters a preview's answer, by the keys in it. A partial record has zeros for its draft's id.

**An option that lost.** Tying a draft to the user who stored it would have left the first two ways open, and stopped a second person from applying a saved preview.

**Cost.** For a user with limited rights, the node that takes such a request loads the draft, even if it only relays the request. It then makes two binary searches for each of the user's grants, and one for each scan of the draft.

**Tests.** `TestRightsOfFixes`. `TestEveryUseOfADraftNeedsRightsOverItsKeys` and `TestPreviewShowsNoKeyThatItsUserMayNotRead` walk the protocol's messages, so a new way to name a draft or to show a key fails them.
