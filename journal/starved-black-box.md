# Demanded progress on a starved machine

**Problem.** Three runs of the black-box test missed their 30 s for progress, at a load of 150 to 240 on 32 cores. The timekeepers, the meta leader's watchdog, feeds and backups were all new, and any of them might have stalled.

## The records

- Once the restarted nodes were back, transactions committed in every three-second interval of all three runs.
- As-of reads need no timekeeper, and their median was 50 to 660 ms. Transactions typically took three to five times that, and most calls ran out of their own short time limits.
- The watchdog never fired. Each first change of epoch came within about 5 s of the fault or the restart.
- Two runs failed on the rewind of all keys, which queued behind earlier rewinds. Those kept missing their one second to fence every range. It committed within 6 s of the failure in both.
- In the third, ranges had reached terms as high as 18 within a minute, and TLS handshakes were cut short.
- "Backup held up" recurs because each backup tries the dead node again. The line is logged only after progress, so files were written in between.

## The control

The same trial ran side by side on two crowded cores, with release 0.3.0 and its own test, which have none of the new parts.

| Load | 0.3.0 | This build |
|---|---|---|
| about 120, one run | served in 7.9 s | failed; under the old test it served in 10.9 s |
| up to 190, three runs | failed in all three, with the same messages | served in 6.8, 11.0 and 12.9 s, with backups |

The first row pointed at backups. But beside the second, this build also ran with backups off, and missed the limit in two runs of three. The cause is starvation, so neither the system nor the test was changed. These runs are too noisy to say whether the new build needs more CPU.
