# Past the window, any unpinned `--leave` lets a repair take back half of a transaction (open)

**Found by** an independent model's test of the fixes to repairs.

**How it shows.** A payment writes a pinned account and an unpinned ledger. Past the window, a repair of the account is refused. With `--leave counter/`, which never had a key, it commits
under `--yes`, and lists the payment as cut.

**Cause.** Once a left span has lost its history, the plan cannot tell a write there from one in any other unpinned key, and gives the transaction the benefit of the doubt (`repair/left.go`).

**Why it is open.** Refusing would bring back [the repair that could never run](pinned-repair-needs-its-left-keys.md). A right fix needs the user's consent in the request, or a record of where each transaction wrote.
`docs/commands.md` says what happens.

**Test.** `TestExpiredLeaveLetsARepairHalveATransaction`, which is expected to fail.
