# The black-box test misses its limits on a crowded machine

**Found by** running it beside other work, many times.

**How it showed.** At loads of 85 to 190 on 32 cores, a round often does not heal in time. Status shows a queue of rewinds, whose first waits because "writes that earlier rewinds sent back go first". No answer was wrong.
One run of `--secure --nodes 7` failed so in its first round, at a load that reached 190. The same seed then passed for 15 minutes, as the load fell from 170 to 70.

**Likely cause, from reading.** The test starts about one rewind a second, and goes on when its caller gives up. A write that a rewind sends back after a second of trying gets a second in which no rewind of its keys may arm.
On a slow enough machine every rewind sends back such a write, so they commit more slowly than they arrive.

**What we did.** On two cores, each of the three forms passed alone, and two of them failed when they ran at once. They now take turns on under four cores, with the same limits and traffic. `go test ./...` then passed this package on two cores.

**Not tried.** Ending the respite as soon as its write has committed. The range that grants it does not learn that, and ending it at the write's next arrival could let the next rewind send that write back again.

**Later.** The cause was confirmed, and a rewind now [waits only for older writes](a-lossy-node-stops-progress.md#each-rewind-in-a-queue-waited-a-second).
