# An older client's preview ignored the prefixes that are always left

**How it showed.** With `--always-leave outbox/`, the commands of 0.3.0 previewed a repair as keeping a bad transaction, because a later one had built on its outbox row. The rewind then took it back.

**Cause.** The node added the prefixes when it started a rewind, but the Go client added them to previews. A client that did not know the setting previewed a different plan.

**Fix.** Only the node applies the setting. It adds the prefixes to any preview that does not say its list is complete. The Go client needs the list before it previews, to pin the right history, and asks for it with `GetLeftKeys`.

Two things made this more than one line. An older client lists a committed rewind's transactions with the same request as a preview's, and today's setting must not change that listing. Reading the setting as of the commit
would be wrong for a rewind that had ignored it, so the node looks for a rewind that committed just after the request's time. And the check of rights hid writes by the keys that the request left, which no longer names them all. It now goes by the answer.

**Tests.** `TestPreviewsOfTheLastReleaseLeaveWhatIsAlwaysLeft` and `TestAPreviewHidesWritesToKeysThatTheNodeLeavesUnasked`.
