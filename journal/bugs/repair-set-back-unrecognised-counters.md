# A repair set back counters that it did not recognise

**Found by** an independent test of repairs, and a review of the journal.

**How it showed.** A filtered rewind exited with 0 and good invoices' numbers were issued again. The counters were in a document beside an edit or another sequence, in a field of another name, in text, counting down, or drawn in uneven blocks.
A plain rewind set back even those that `--always-leave` named. Meanwhile the repair of one double charge was refused, and a counter at `invoice/next` was named only as `invoice/`.

**Cause.** The check guessed from how a number had moved.

**Fix.** It [asks about every key that several transactions wrote](../refusing-to-lower-counters.md#asking-instead-of-guessing), until the user or the settings have named the counters. Plain rewinds leave what the settings name.
The refusal names the key itself if it is the only such one among others that change.

**What a test of the fix found.** A list that was inherited from 0.4.0 lifted the question. The commands that take back an import or a restore had been given `--no-counters`, which answered for the user.
And a plain rewind's preview and commit disagreed if client and node were of different releases, since each worked out what to leave. The client now names it, and a node refuses a plain rewind that does not.

A review then found that two equal blocks, which 0.4.0 refused, only drew a warning. They are refused again, and so is a double charge that is made by a lone add.
The advice for a counter at `invoice/next` still said to leave all of `invoice/`, and now names the key.

**Cost.** On a cluster that has named no counters, a repair of balances now needs `--no-counters` or `--not-counter`. A client of 0.3.0 has neither, and needs the setting. A plain rewind from a client of 0.4.0 needs `--leave` for the named prefixes. A cluster that names only some is no longer asked about the rest.
The first reading of a repair looks up to three versions back in each overwritten key. A plain rewind makes one more request, and reads the settings. Nodes of 0.4.0 go by the old rules until they are upgraded.

**What that left.** A counter in its first two writes, in a form other than a number that rose, has the history of an invoice and its damage.
[Refusing those too](../refusing-to-lower-counters.md#asking-about-every-key) was built, and stopped most programs that repair. The prompt and the console ask instead, as they do for a plain rewind, and the prompt for a restore. A script is not asked.

**Last fix.** The guessing is gone. A cluster [declares its counters](../declared-counters.md), and until it has, every repair is refused, whoever calls.

**Tests.** `TestTheNodesAskUntilCountersAreDeclared`, `TestEveryRepairAsksUntilCountersAreDeclared` and `TestEveryRewindLeavesTheCounters`.
