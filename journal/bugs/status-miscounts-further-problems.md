# Status said "1 more" for 22, and hid the keys that were locked for good

**Found by** an independent model's test of the fixes to lost nodes.

**How it showed.** With 24 spans abandoned, status named five and said "and 1 more, which --json lists". The JSON had the same five and a count. No lock was named in either.

**Cause.** The list was cut twice. A node spells out five problems of a kind, and adds a row that counts the rest. The command also cut at five, and counted that row as one problem. That held for every kind.

**Fix.** The command prints the node's count. Abandoned keys and their locks are not cut by the node, since nothing else names them, so `--json` has them all.

**Tests.** `TestStatusKeepsANodesCountOfFurtherProblems` and `TestStatusNamesAllKeysThatAreLostForGood`.
