# A rewind's extra time outlived its coordinator

**Found by** reading [the pacing of wide rewinds](../pacing-wide-rewinds.md) again, before its release. If a node took over a rewind whose fences had been given more time, the next attempt inherited that time. A range with an overdue fence of that attempt would have kept its keys locked until the old extension ended.

**Cause.** Two places began a new attempt, and only one cleared the extension.

**Fix.** Both call `beginNextAttempt`. It costs nothing.

**Test.** `TestAnExtensionEndsWithTheAttemptThatIsTakenOver`.
