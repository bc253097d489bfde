# Expressions read the machine's time zones

**Found by** an independent reading of the code against its libraries.

**How it showed.** An index was on `timestamp(value.due).getDate("Asia/Almaty")`, and the machine's zone files were updated. A lookup then lacked 3 of the 72 rows that a scan found, with exit code 0. Two nodes with different files could likewise disagree in a filter, a check or a fix.

**Cause.** cel-go calls `time.LoadLocation` for every row, which prefers the machine's files. An index stores results, and recorded only a constant that a person had to change.

**Fix.** Expressions have their own copy of the zones, and postings record an edition that follows it. [The decision](../results-of-expressions.md) has the options. A zone that does not exist is refused when the expression is given.

**Cost.** The program is 0.4 MB larger, and a change in a country's clocks needs a release. After the upgrade each node builds once more the indexes that compute something, and their lookups scan meanwhile.

**Tests.** `TestZonesDoNotComeFromTheMachine`, `TestOnlyIndexesThatComputeFollowTheRules` and `TestPostingsOfAnEarlierReleaseAreKeptOnlyIfTheyStillHold`.
