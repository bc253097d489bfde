# Four fresh nodes ended a call that still had time

**Found by** `TestNoNodeGoesByARemovedUser`, when an unrelated change shifted its random choices.

**How it showed.** Removing a user beside two cut-off nodes ended as unknown, "sent too long ago", with two of its ten seconds left and 200 ms to wait.

**Cause.** A node refuses the date of the first change that it sees in its life. A call took its fourth such refusal to mean that it was too old, though each came from another node, which had then served it.

**Fix.** Only refusals in a row count.

**Test.** `TestFreshNodesDoNotEndACallThatIsInDoubt`.
