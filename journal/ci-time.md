# The time that the checks take

## On 32 cores

**Problem.** `.ci/run` took 1,022 s with a warm build cache, and 1,180 s in a fresh clone. Its log showed two long chains. The race detector took 549 s, of which the simulator's package was 465. Then the browser's tests (178 s) and the other modules (290 s) ran in turn, while the other late lanes had ended by 192 s.

| Change | By itself |
|---|---|
| The scenarios of `sim` and `node` run with Pebble's invariants and the checks of unsafe pointers, which `-race` also turns on, but without the detector | `node` took 441 s with the detector and 41 s without, on six shared cores. `sim` takes 89 s there. |
| All 20 seeds of `TestSeeds` run under the detector, where 4 did | Costs 103 s on those cores |
| The 16 seeds of `TestDeadSpansChangeNoAnswer` run side by side | In turn they were 130 s of the 346 that `mvcc` took under the detector. |
| The longest packages start first, and lint and planted faults have a lane each | Not timed alone. Those two lanes took 93 and 222 s in turn. |
| `test/etcd` follows the plain tests, and not the browser's | By the old log's figures, the late lanes take 370 s and not 468. |

A simulated cluster runs on one thread, and every switch of tasks orders memory, so the detector can see only what clusters share with each other or with Pebble's own threads. The seeds still show that. A race of that kind which only one scripted scenario reaches is no longer looked for.

| Other option | Why not |
|---|---|
| A lane of its own for `test/etcd` | It would save about 110 s more, but its tests of pauses and failovers would run beside the plain simulator, which fills every core. |
| Checking unsafe pointers only in Ebb's packages | It crashed at once, in a function of Pebble's hash table that is meant to be exempt. With the flag on every package it does not. |

## On two cores

**Problem.** `go test ./...` took 24 minutes on two shared cores. Every test that ran passed, but `cmd/ebb` reached Go's limit of ten minutes for a package. `sim` took 394 s and `test/blackbox` 355.

| Change | By itself |
|---|---|
| `cmd/ebb` runs at least six tests at once, since they mostly wait | From over 600 s to 359, even beside `sim` |
| `sim` collects garbage at 400% on two cores | A sample took 39 s of CPU and 1.8 GB, against 50 s and 0.5 GB. At 1,000% it took 39 s and 6.3 GB. |

Before the second change, `sim` itself reached the limit when it was started together with `cmd/ebb`. `go test ./...` starts it minutes later. Its profile is flat, so only fewer scenarios or a second package would gain much more.

A second whole run took 25 minutes, with 339 s for `cmd/ebb` and 317 for `sim`. One test failed, for the reason below.

## The black-box test over HTTP

`TestUnderFaults/http` draws one of ten trials. On two cores, the one in which a node loses packets often misses its 30 s. [A later entry](callers-that-hang-up.md) has the cause and what was done. Other work shared the cores in all these runs, so the counts are rough.

| Trial, on two cores | Runs that passed |
|---|---|
| A wrong MTU | 4 of 4, in 7 to 28 s |
| Lost packets | 7 of 13, in 7 to 27 s |
| Lost packets, with `Ebb-Timeout-Ms` sent, as a control | 2 of 4, beside 1 of 4 without it |
| Lost packets, beside a model search, as in `go test ./...` | 0 of 5 |
| The same, with the search at a niceness of 15 (`2e8f69a6`, since removed) | 0 of 5 |

In the one failure that we took apart, gets took about 90 ms, and 4 of 87 current scans of one group of keys were answered. Range errors named a wait for older requests. Callers that hang up leave their writes in that queue for 3 s, while the test gives each try one second.
Each hang-up also ends a connection, and TLS handshakes took 19% of all the CPU, half of it in the test itself. We expected the header to cure it, and it did not.

Short first tries for HTTP writes would empty the queue as the header does, so they were not built. What remains to try is to cancel a request at its leader, and to serve a long queue newest first.
`.ci/run` starts the test only after the disks' tests and the clients', by when the plain tests have left the cores free.
