# Checks of earlier commits

[Testing](../docs/testing.md) describes these checks.

These ran on one machine of 32 cores, beside other work.

| Run | Commit | Result |
|---|---|---|
| 20,000 seeds from 53,000,000: 10,000, 6,000, 3,600 and 400 with `-nodes` 3, 5, 7 and 30 | `2792d0ad` to `2467ece1` | Four failed. Three showed bugs that are now fixed, in [a search](bugs/old-disk-coordinated-a-search-of-erased-keys.md) and in [the client](bugs/lookups-brought-back-a-favourite-that-was-cut-off.md), and 2,500 ran after both fixes. The fourth showed [one on an old disk](bugs/old-disk-served-history-from-before-the-first-erasure.md), which was fixed later. |
| The black-box test with `--duration 3m`: 3 nodes with `--power-loss --cores 4`, 5 with `--etcd --cores 4`, 5 with `--http`, 7 with `--secure`, and 30 with `--rate 1000` | `2792d0ad` to `b7b3116e` | No violation in 923,547 calls, 174 faults and 1,224 rewinds |
| `ebb drill --ledger --nodes 9 --invoices 3000000 --corrupt 3000000 --deploy-run 256 --deploy-width 4096 --deploy-rate 0` | `724aa4a7` | No wrong answer in 3,118,739, and the books balance. No call failed, and the longest stall was 1.33 s. |
| An independent model's load and checker, on 3 to 7 processes with faults of processes, links, disks and clocks | `c440502`, `7babc92` | No violation in 900,743 calls, 437 faults and 5,740 rewinds and undos |
| Each of the 18 fuzz tests for three minutes | `c440502`, and two again on `55315aa` | No fault in Ebb, and [one in a test](bugs/fuzz-test-forgot-a-pieces-extent.md) |
| 13,500 seeds above 45,000,000: 4,000 of the default sizes, and 5,000, 2,500, 1,600 and 400 with `-nodes` 3, 5, 7 and 30. Three seeds in 16 always choose their own size. | `666dbfaf` | None failed |
| 5,000 more, from 45,109,000: 3,000 of the default sizes, and 2,000 with `-nodes 3` | `fb8677e4` | None failed |
| The black-box test with `--duration 3m`, on 3, 5, 7 and 30 nodes | `666dbfaf` | No violation in 668,812 calls, 142 faults and 971 rewinds, at a load of about 100 to 200 |
| The black-box test for 15 minutes each: plain, `--etcd`, `--secure --nodes 7` and `--power-loss` | `5ebd814` | No violation in 2,891,569 calls, 679 faults and 4,289 rewinds. A first secure run did not heal in time, at a load of 190. |
| 3,700 seeds above 46,000,000: 2,000, 1,500 and 200 with `-nodes` 5, 7 and 30 | `51b64f2b` | None failed |
| The black-box test with `--duration 2m`, on 3, 5, 7 and 30 nodes | `51b64f2b` | No violation in 702,248 calls, 122 faults and 842 rewinds |
| `ebb drill --ledger --nodes 9 --invoices 3000000 --corrupt 3000000` | `666dbfaf` | No wrong answer in 4,966,461, and the books balance. No call failed, and the longest stall was 481 ms. |
| The 371 planted faults that need no root | `7da8dd1` to `ac130d1` | All were caught, five of them only after their scenarios had been sharpened. |
| The two that need root | `7da8dd1`, with the first one as it is now | Both were caught. |

These are of release 0.2.0, and the last three rows predate some of its fixes.

| Run | Result |
|---|---|
| Seeds 1 to 100,000 | None failed |
| The black-box test for 6 minutes each: plain, `--secure --nodes 7` and `--etcd` | No violation in 1,302,080 calls, 244 faults and 1,687 rewinds |
| Those and `--power-loss`, for 10 minutes each | No violation in 2,007,390 calls, 490 faults and 3,132 rewinds |
| On five machines with TLS, 10 minutes | No violation in 166,874 transactions and 968 rewinds. Of its 41 faults, 14 cut the power, 4 of those on every node. The rest were partitions, pauses, packet loss and clock steps. |
| 100 pauses of the leader in a QEMU guest, and a revert | No stale read, and no lost write |

## The last batches before release 0.4.0

| Seeds | Commit | Failures |
|---|---|---|
| About 1,000 from 60,000,000 | `f6c091b2` | [One transaction counted as two](bugs/one-transaction-counted-as-two.md) |
| 30,000 from 60,001,000 | `ddf16716` | The old disk again |
| 30,000 with `-nodes 3` | Soon after `3e05391b` | None |
| 15,000 with `-nodes 5` | Just before `6e2325f3` | [A step of the clocks dropped previews](bugs/step-of-the-clocks-dropped-previews.md) |
| 10,000 with `-nodes 7` | `2080aec2` | [Late heartbeats stopped a node](bugs/late-heartbeats-stopped-a-restarted-node.md) |
| 25,000 from 65,000,000 | `a8662c73` | [A preview waited for ever](bugs/preview-waited-for-ever-for-the-meta-range.md) |

So about one seed in 25,000 still found something, though the last three finds cost only time. A clean batch of 50,000 does not show that none is left.

## The checks of release 0.5.0

These ran side by side on one virtual machine of 32 cores. The two commits differ in one fix to recovery. 

| Run | Commit | Result |
|---|---|---|
| 50,000 seeds above 66,000,000: 38,000 of the default sizes, and 6,000, 3,000, 2,600 and 400 with `-nodes` 3, 5, 7 and 30 | `211e2dd6` | None failed |
| The black-box test for 15 minutes each: `--nodes 7`, `--etcd`, `--http --deadlines`, `--secure --cores 4` and `--power-loss --nodes 3 --cores 4` | `211e2dd6` | No violation in 3,126,726 calls, 798 faults and 4,137 rewinds |
| The same for three minutes, with `--nodes 30 --rate 1000` | `038e00c6` | No violation in 188,152 calls, 35 faults and 263 rewinds |
| `ebb drill --ledger --nodes 9 --invoices 3000000 --corrupt 3000000 --deploy-run 256 --deploy-width 4096 --deploy-rate 0` | `038e00c6` | No wrong answer in 3,049,793, and the books balance. No call failed, and the longest stall was 1.03 s. |
| An independent load and checker, which are not in this repository. They run feeds, backups, erasures, restores, recoveries and the audit log together under faults, through the Go client. | `038e00c6` | No violation of P1 to P14 in six runs. On the commit before, they found [a false report of a recovery](bugs/overlapping-recoveries-reported-a-second.md). |

## Suspected and not tried

- The simulator is blind to size, threads and the transport. It accepts a history that says that its oldest versions have expired. Where history outside the spans has gone, it accepts a refusal, or with `cut` an extra cut, of a transaction that wrote there.
- On a machine with three or more times as much work as cores, the black-box test often misses its limits, above all over HTTP with a node that loses packets or has a wrong MTU. Callers that hang up [make it much worse](callers-that-hang-up.md).
- Under faults, nothing checks that a live restore has exactly one audit entry, or that it names keys which are erased while it runs. No test expires its backups in mid-run, and the storm accepts a missing file when it races an expiry.
- A repair that must read versions may take minutes beside [a writer that saturates the nodes](slowing-writers.md#beside-a-writer-that-saturates-the-nodes). The undo of an undo of 1.6 million keys once read for 78 s on a very crowded machine, where the undo took 5.
- Suspected from reading, and not yet tried: that two copies which claim a node in the same second are both refused; that repeated restarts, or short keys before long ones, let a deletion spend a full disk; a real container's memory limit; and the memory of a small node with hundreds of GB.
