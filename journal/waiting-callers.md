# Callers who wait for each answer are held on the beat

**Problem.** In one run, sixteen callers in a closed loop got 15,100 calls a second, against 11,100 in release 0.6.0 and 22,700 in 0.5.0. [The beat](gathering.md#who-must-not-wait) is meant to leave such callers alone.

**Result.** It is no regression: repeated, 0.5.0 is as slow. But **the beat does cost sixteen callers over a third of their rate, and that is not mended.** One, four and 64 callers lose little or nothing.

## Measurements

```sh
go run -C bench . -systems baseline -baseline BINARIES -scale 0.1 -step 1s -callers 16 3x2/billing/saturated
```

Four benchmarks ran side by side on eight cores each, so the generator had only two, which may be what limits 64 callers. Cells are thousands of calls a second, in three runs of two seconds. The variants are in "Trial: samples of the beat at other phases, or none".

| Callers | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| Release 0.5.0 | 1.5, 1.5, 1.6 | 5.4, 5.6, 5.4 | 11.1, 9.5, 11.1 | 23, 24, 23 |
| Release 0.6.0 | 1.6, 1.6, 1.6 | 5.3, 5.0, 5.3 | 10.8, 10.5, 10.2 | 19, 22, 21 |
| **As it ships** | 1.6, 1.7, 1.7 | 5.7, 5.2, 5.6 | 9.6, 10.2, 12.3 | 25, 25, 25 |
| No beat at all | | 5.3, 5.4, 5.5 | 16.1, 16.6, 16.9 | 25, 29, 25 |
| The skipped beat comes one later | | 5.5, 5.2, 5.5 | 12.7, 13.5, 13.7 | 22, 25, 21 |
| It comes two later | | | 13.7, 13.5, 15.3 | |
| Gathering begins only at twice the credit | | | 13.8, 11.5, 10.5 | |

## Cause

A node goes on gathering while a third of a sample's bytes come in its second period. With sixteen callers, 0.38 to 0.41 did while it was gathering, and 0.29 to 0.34 while it was not. So it mostly stays on, and a run of two seconds is partly luck. That rule has not changed since 0.5.0.

The sample begins at a batch's beat. I guessed that the callers whose writes are in that batch are answered in the second period, and so look independent. Moving the sample does gain a third at sixteen callers. But the share stayed at 0.38 to 0.44, so that is not the whole cause.
Two other leads are untested. A node whose samples have failed takes fewer, and meanwhile answers callers who then look independent to the rest. And a share of five requests' bytes is noisy, so one sample can start gathering.

## Why nothing ships

One beat later, 64 callers lost a tenth in two runs of three. Two beats later, the skipped beat is a batch's, so a tenth of all batches would be late under a steady load. Neither was timed under the steady or the saturated load, and nodes of two releases would skip different beats during an upgrade.

This is not what made [the tail longer](slowest-requests.md), since the rule is the same in both releases, and that load's callers are independent.
