# A recovery applied a transaction that had been refused

**Found by** an independent test of the operator's tools. An attempt to break the first fix found that a restart undid it.

**How it showed.** A leader was cut off with a withdrawal in its log. The retry at the next leader failed its condition. That leader and the third node were lost, and after the recovery the withdrawal was in force.
If the retry had succeeded, a transfer had one half from each try, with two timestamps.

**Cause.** A survivor applied the whole tail of its log, in case it had been acknowledged.

**Fix.** It applies entries past its commit index only if another member sent them, as the leader of the latest term that it knows. Its stored term and vote show that after a restart too. A beaten candidate gives its vote to the winner, so as not to pass for the leader.
A leader logs its commit index at the next tick, or it would lose an idle range's last write after a crash. What is left out lies in the reported gap.

| Option | Verdict |
|---|---|
| Remember in memory which term it led | The first fix. The upgrade that a recovery may need is itself a restart. |
| Log a mark on stepping down | It misses a leader that is killed before it notices, and needs a new record. |
| Sync the commit index before each answer | It would lose nothing, and add a sync to every write. |
| Apply no tail at all | A follower is the usual survivor, and would lose acknowledged writes that it has on its disk. |

**What no rule can mend.** A leader sends an entry before it has synced it. Suppose that it crashes just then, and that the one follower which got the entry hears nothing more until both other nodes are lost. That follower's disk is the same whether the leader acknowledged the write, or lost it and refused the retry.
So any rule either loses the one or applies the other. Ebb keeps the write, and reports it.

**The report.** Each survivor gives the earliest timestamp that its log writes or decides past its commit index. The preview and the record have that for each range, and the search for cut transactions lists the commits from then on as unconfirmed.

| Option | Verdict |
|---|---|
| List every write in the gap | It needs no new field, but under load that is hundreds of milliseconds of writes, where only the last entries are in doubt. |
| Store the transactions in the recovery's record | It would outlast the retention window, but a thousand busy ranges would not fit in one record. |
| **Store one timestamp for each range** | Chosen. Once the history has gone, the keys and the time are still on record. |

**Cost.** A leader logs a small record at each tick in which its commit index has moved without an entry, so a lightly loaded node syncs up to 50 more times a second. A survivor that led and was killed can lose the writes of its last 20 ms.

**Test.** `TestRecoveryAppliesNoWriteThatTheNextLeaderRefused`, `TestRestartedLeaderBringsBackNoRefusedWrite`, `TestLeaderThatLostPowerKeepsItsLastWrite` and `TestRecoveryReportsARefusedWriteThatOnlyTheSurvivorWasSent`.

**Second reader.** The old test wanted the write gone, which no rule can give. The new one keeps its scene, and requires the exact timestamp in the preview and the record, and that write alone in the list. That is as strict as can be.
On six processes, two were killed under 48 writers of transactions across ranges. All 3,122 acknowledged ones were whole, and none was there in part. Two with an unknown outcome were there, and both were listed as unconfirmed, with 15 acknowledged ones. `ebb rewind --only-transaction` took one back in all its ranges.
`TestTransactionIsListedAsUnconfirmedOrCutOrBoth` and `TestPreviewOfARecoveryNamesOnlyTheKeysWithUnconfirmedWrites` read what the command prints.
