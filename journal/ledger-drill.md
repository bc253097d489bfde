# The drill on a ledger

## The problem

The drill passed while the recovery guide left 194 of 200 balances wrong. Its values were random bytes and its record judged each key by itself, so
a cut transaction looked like two right answers. A repair has to be judged by what an accountant would ask.

## How it is audited

| Option | Why not |
|---|---|
| Give the existing record adds and transactions | It judges each answer at once under one key's lock. A repair's effect on one key depends on every other. |
| Use the simulator's eager model | It is written for clarity on small histories, and the drill would then share its misreadings. |
| Check only that the books balance | A repair that took back nothing would pass. |
| Replay only the journal | A rule that is wrong in both the store and the replay would pass. |
| **Both, sharing nothing** | Chosen. |

The books are checked from the rows alone, so each transfer writes a posting as well as two adds. That also gives every transaction a key of its own, by which
an unknown outcome is looked up. The journal keeps a hash of each key and value, and a number stands for itself, so adds replay by addition and 13 million writes hold no pointers.
A listing is judged as an add to a key that does not exist: the checksum of its rows. The replay waits until traffic has stopped, which removes every question of writes in flight.

An invoice takes its number by a conditional put of the counter, and the service rereads the counter when that fails. A service that only remembered its numbers could never
issue one twice, whatever the repair did to the counter.

Keys are laid out by table, so an invoice crosses four ranges. By tenant it would cross two and load faster, but the hard case is the common one. The price is
nine minutes to do the damage on five machines.

The replay and the store's planner were written apart, and agreed on their first run under both rules.

## What it found at full size

Three million bad invoices, 192 ranges, one run each, before the two changes in [repair-speed](repair-speed.md). The first four ran on five machines of four cores at 5,000 operations a second. The
others had five nodes and the load on one machine of eight cores, at 2,500.

| Run | Undone; kept; discarded | Preview, s | Rewind, s | Undo, s | Again with no preview, s | Slowest request in a rewind, s | Audit |
|---|---|---|---|---|---|---|---|
| `keep` | 2,924,072; 76,998; 0 | 16.5 | 1.0 | 11.9 | 12.6 | 2.3 | Passed |
| `undo` | 3,000,993; 0; 80,220 | 15.9 | 1.0 | 17.9 | 15.8 | 3.0 | Passed |
| A tenth paid at once | 2,659,548; 341,447; 0 | 17.1 | 1.3 | 14.4 | 17.3 | 4.9 | Passed |
| Chained | 802,974; 2,198,780; 0 | 20.1 | 3.5 | | | | Not finished |
| Coordinator killed while arming | 2,942,634; 58,428; 0 | 14.1 | 9.5 | 9.5 | 11.2 | 1.3 | Passed |
| While fencing, under `undo` | 3,000,783; 0; 62,242 | 10.3 | 9.0 | 20.5 | 18.0 | 2.6 | Passed |
| While resolving | 2,948,214; 52,524; 0 | 9.5 | 1.4 | 11.0 | 15.4 | 2.0 | Passed |

No request failed, and no node passed 1,800 of its 2,048 MiB. Fences stood for 105 to 220 ms, so the long stalls came while planning, and so did needless elections: 2, 13 and 52 in the first three runs, counted over
each whole run. The chained run was stopped while it listed its 2.2 million kept transactions, at about 1,000 a second. With 600,000 bad invoices it passed its audit. Its chains are a hundred long, one for each tenant.

The engine's own benchmark had suggested about 2 s of serial work and 40 s of processor time, which on twenty cores looked like 4 s. It left out that the coordinator read most of the ranges itself.

## Left out

The journal lives in one process, so a ledger cannot yet be driven from many machines. Transfers by add need real balances, so they come only with `--ledger`. The generator in `traffic` imports no
client, but the ledger's service needs adds, and does not compile against the first release's client.

## The finer rules, at `8fa4fda2`

With `--ledger` the data is a billing service's. An invoice is one transaction over four ranges: its JSON, its index entry, an add to its account's
balance, and its tenant's counter. Half of the mix's plain writes pay an invoice. Transfers may not overdraw.

The bad deploy issues `--corrupt` inflated invoices, and goes on until a freeze stops it. The share `--paid` (1%) is paid at once, and so
is built on. With `--chained`, every invoice also builds on its tenant's last. The drill then repairs by tag, leaving the counters, under `--dependents keep` or `undo`. It undoes
that, and repairs again with no preview. `--kill` strikes the coordinator of all three.

Just below each rewind's timestamp and at it, the drill reads the whole ledger, and checks every account against its invoices, index entries and payments. At the end it
replays its own journal with the repair's rule. That judges every read, each transfer that was made or refused, the freeze, and Ebb's list of the transactions kept and discarded.
The JSON adds `transactions_undone`, `transactions_kept`, `transactions_discarded`, `transactions_cut`, `accounts_unbalanced`, `numbers_reissued`, `deploy_s` and `freeze_s`, and
`repair_s` is the preview and the rewind. After the first repair the drill sums the invoices on the nodes as they were just before it (`sum_s`), and reads them all through one client (`read_invoices_s`). A ledger needs an empty prefix.

With `--untagged` the bad invoices carry the same tag as good ones. The drill chooses their transactions by a predicate on the totals (`choose_s`), saves the preview, and reads the books as that would leave them (`preview_audit_s`).
Those must balance, and equal what the journal gives. Then it applies the preview.

The deploy bills tenants in scattered order, with 512 transactions in flight. To stage millions sooner, give `--deploy-run 256 --deploy-width 4096 --deploy-rate 0`.
It then bills runs of neighbouring tenants, whose transactions share ranges and are committed together. They are still separate transactions, written through the client.

### From many machines

With `--record FILE`, a run saves its record at the end, and a later run starts from that file instead of loading.
The damage, ranges and traffic may differ between them. A run that fails leaves no record, so the next one loads again.

All workers draw from one Zipfian distribution, so there is one hottest key however many they are. Each sends the requests about its own keys, and one that owns hotter keys sends more.
A transfer is between two accounts of one worker, and each worker issues invoices on its own ascending keys.

With `--ledger`, each worker serves one block of the tenants, writes its share of the bad deploy there, and audits those books. Worker 0 freezes, finds and repairs the whole, and checks Ebb's counts against the sum of all the journals.
To see a repair under a heavy load, run a ledger beside a drill with `--no-incident` and another `--prefix`.
