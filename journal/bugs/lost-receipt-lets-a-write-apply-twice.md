# A write applied twice if a recovery had lost its receipt

**Found by** reasoning, and then shown in the simulator.

**How it showed.** A transaction with an idempotency key added to keys in two ranges. The range with its receipt was recovered without it. A new call with that key added to the other key again.

**Cause.** Only the anchor's range knew the key. A call that was still being retried [was refused](receipt-vouched-for-a-lost-write.md), but a new call looked like a new transaction.

**Fix.** Such a transaction leaves a trace at each key that it writes. If a call finds no receipt at an anchor that has a gap, its coordinator first asks the other ranges for a trace from that gap. If there is one, nothing runs and the outcome is unknown.

| Option | Verdict |
|---|---|
| Refuse every unknown key that writes beyond a range with a recent gap | It stops such transactions for as long as receipts last, which is an hour at least. |
| Compare the transaction with the cut ones' surviving writes | Two invoices that each add one to a counter look the same, so it would refuse every later one. |
| Put the key's hash in each version, as its client's id | It stores nothing more. But each new call would search a hot key's versions through the whole gap, and a short retention would drop them first. |
| One trace in each range | A range may split after the commit, and then lose only the anchor's half. |
| **One trace at each key** | Chosen. It is stored, copied, backed up and collected as a receipt is. |

**Cost.** Each write of a keyed transaction stores 44 more bytes and its key, unless it writes only its anchor. Followers decode its locks by the slower, general code.
For as long as receipts last after a recovery, keyed transactions across ranges make one more round trip if their anchor was rebuilt. It needs cluster version 5, and earlier writes have no trace.

**Test.** `TestResendDoesNotApplyAgainIfItsReceiptWasLost` and `TestResentSpanDeleteDoesNotApplyAgainIfItsReceiptWasLost`. `TestResendAppliesIfAllOfItWasLost` shows what stays allowed.

## Writes from before traces

A write of release 0.4.0 left no trace, so it still applied twice if a recovery lost its receipt after the upgrade.

**Fix.** The first option above, but only for a gap that begins before traces did, and only while receipts from then would last. No release recorded when that was. So the rise to cluster version 6 stores a bound: that moment if the cluster was below version 5, and otherwise a minute after the last write of its settings, or nothing if they are as they were founded. Below version 6 no bound can be stored, so the transaction waits.

| Option | Verdict |
|---|---|
| Take the rise to version 6 as the bound for every cluster | One that had run 0.5.0 for months would refuse its keyed transactions for a day, after any recovery that spans the upgrade. |
| Look for an untraced version of the written keys in the gap | Writes without a key have no trace either, so a busy balance would refuse everything. |
| No way out but to wait | The bound can be far too late, and no new key passes either. So an operator can end it, with `ebb ranges confirm resends`. |

**Not covered.** A cluster restored from a backup of 0.5.0 has no bound. That matters only if the backup has a gap from before version 5, and is restored while those receipts would last.

**Test.** `TestResendIsRefusedIfItsGapBeginsBeforeTraces`. It cannot make an untraced write, so it shows that an unused key is refused.

**Second reader.** The test is weaker than the expected failure that it replaced, since it loses no write. Real releases made up for that. On six processes, a survivor missed a keyed add across ranges, two nodes were killed, and the rest were upgraded and recovered. No resend applied twice.

| Founded and written by | The resend | A new key |
|---|---|---|
| 0.4.0 | Refused for want of a trace | Refused until confirmed |
| 0.4.0, upgraded by way of 0.5.0, with the meta range lost | The same | The same |
| 0.5.0, or this release | Known by its trace | Runs |
| 0.5.0, with a setting changed just before the loss | Refused for want of a trace | Refused until confirmed, needlessly |

No release recorded the version at which a cluster was founded, so the last row cannot be told from an upgrade.
