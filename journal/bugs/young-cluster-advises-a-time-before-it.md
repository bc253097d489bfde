# A young cluster advised a time from before it began

**Found by** trying other stores' reported faults on Ebb.

**How it showed.** `rewind --to -2d` named a time that was "readable for a little longer". Reads refused it, and a rewind to it deleted every key. Status dated a pin from then too, and the console advised a pin.

**Cause.** The edge of the window lies before the cluster began until the cluster is older than its retention, and each caller corrected for that or forgot to.

**Fix.** The nodes make this refusal in one place, `keys.TooOld`, which never names a time before the beginning and says when that is the reason. So `Error.Earliest` is right for programs too.

**Tests.** `TestAYoungClusterAdvisesOnlyReadableTimes`.
