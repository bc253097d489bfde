# Measuring etcd fairly

**Problem.** Every ratio that we quote has etcd's peak below the line, and that peak would not hold still. Alone on a quiet machine it gave 14,000 to 18,000 operations
a second on one day, and 6,000, 13,000 and 5,300 on another, minutes before it served 21,000 of the harder billing mix. The low figures would have made Ebb 25 times as fast.

## Wrong guesses

- **The host took processor time away.** It did, but least in the lowest run.
- **A shared disk.** That did explain our very first runs, of 3,700 to 9,800, so clusters now run one at a time. The later ones had the disk to themselves.
- **Load should go to the leader alone.** That was cheaper for each operation but peaked lower (8,000 and 12,000), so it goes to all three members.

## The ladder stopped too soon

We held etcd at 9,000 a second, about half of its peak, for 24 steps of two seconds, with its log and its collector's trace beside them. The machine was busy.

- Its p99 was 10 to 30 ms, and over the limit of 20 in 9 steps. At 16,900 it had been 15 ms. So below saturation the rate says little about whether a step passes.
- About 30 s after it starts, etcd deletes its old log files, which after our load are hundreds of megabytes. Requests stalled for over 300 ms, and that step's p99 was 231 ms.
  When `plain` followed `scan`, as it does in a full run, this fell in the first steps of the ladder.

The ladder looks one step past a bad rate. Two bad steps in a row end the climb, and it then searches only below them.

## The rule

etcd gets three tries at a rate, unless half of the requests were late. Ebb still gets one, so any bias is now against Ebb. In turn, on a busy machine with a shared disk, by
`go run -C bench . -systems etcd -step 2s -runs 1 scan plain`:

| Rule | Peak, ops/s | For each CPU-second |
|---|---|---|
| One try | 8,700; 3,700; no rate passed | 2,590; 1,080 |
| Three tries | 22,900; 17,900; 13,800 | 5,890; 4,920; 3,550 |

etcd's nodes use about the same CPU, three to four cores, at any of these rates. So a low peak had lowered its figure for each CPU-second in proportion.
