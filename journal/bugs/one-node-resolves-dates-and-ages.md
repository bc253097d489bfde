# A node that was out of touch said what a date or an age meant

**Found by** an independent model's test of cluster time.

**How it showed.** After 25 s with every node off, one started and `ebb rewind --to -15s` was typed. It went back 40 s. Ages were as wrong through a node that returned cut off, or had missed a step.
A cut-off node also accepted a date that the others had on record as in doubt.

**Cause.** `Client.Clock` took the clock of any node's answer, even one that was not set. `CheckDate` took a node that could not tell for one that saw nothing wrong.

**Fix.** Both ask a node that knows the time, and it reads the others' clocks. If it hears no majority, the client asks up to eight of those that it missed. If none does better:

- Dates are refused from the last confirmation of which the meta leader told that node as it steered it. A leader that hears no majority steers nobody.
- Ages are refused if most nodes are silent, since those may have stepped or slewed the time.

The new `Ago` does this for ages. Pins at "now", `import` and `activity` use `Clock`. The console's pages and `ebb retention` only show the time, and use `NodeClock`, which is the old `Clock`.

| Try | What happened |
|---|---|
| Refuse everything without a majority | Not built. A minority that starts alone must still accept earlier dates, as `TestDatesAreRefusedAfterAMinorityStartsAlone` demands. |
| Accept ages from two nodes whose wall clocks agree | Most nodes can slew away from such a pair. |
| A node that is alone refuses | `Clock` is promised to work on the last survivor, and `TestWithoutAMajorityNothingSucceeds` failed. |

**After a restart** of all of such a minority, it accepted dates up to its stop, since it kept no record of when it was last steered. Each node now stores that time in the file `vouched`, after the doubts that it knows.
The time of the steering less 6 s would have refused dates from 9 s before any full stop, so the leader sends its last confirmation along. A file that is stale or missing only refuses more.
It costs each node a small write and two syncs every 3 s. `TestRestartedMinorityVouchesForNoDate` shows it.

**Tests.** `TestAgesDoNotCountFromANodeThatIsStarting`, `TestAgesDoNotCountFromANodeThatMissedAStep`, `TestNodesThatAreCutOffVouchForNoDate`, `TestMinorityWithTheMetaRangeVouchesForNoDate` and `TestDateIsCheckedBeyondAPairThatIsCutOff`.

**Cost.** An age, or a call of `Clock`, has one node ask all the others. Without a majority it can take 5 s, and ages and recent dates are refused.
