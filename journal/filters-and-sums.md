# Filters and sums on the nodes

## The problem

Summing a million invoices by tenant moved 383 MB of JSON to the client, and took 20 s with `jq`. Support could not ask for the invoices with a total of 0 at all.
The target was five times quicker than a client that scans and sums, in a thousandth of the bytes, with small writes' p99 within twice the calm's.

## Exact numbers in CEL

CEL has `int`, `uint` and `double`, does not mix them in arithmetic, and reads JSON numbers as doubles. Money must never pass through one.

| Option | Result |
|---|---|
| Doubles in expressions, and decimals only in sums | `value.tax + 0.2 == 0.3` is false, and 9007199254740993 equals its neighbour. Not built. |
| A decimal type that users ask for | The plain expression would be the wrong one. Not built. |
| One new type for every number | Indexes, `size` and the string functions all want CEL's `int`. Not built. |
| **`int` if whole and small enough, and otherwise a decimal in the place of `double`** | Each number has one form, so CEL's equality, `in` and indexing are right unchanged. Only nine operators are replaced. |

Two details took thought. The parser has rounded a literal before anyone sees it, so its digits are read again from the source. And the checker refuses `1 + 0.5`, so it checks a copy of the tree in which every number is an integer.
One form for each number drops trailing zeros: 10.50 + 10.50 is `21`. In return a minimum does not depend on which of `10.0` and `10.00` a range met first.

## Bounding the cost

CEL's cost limit charges after each call, so one regular expression over a 4 MB value runs to its end. An earlier trial also found that it added 0.3 µs to every row.
Instead the tree is rewritten so that loops, and arguments whose size matters, are charged beforehand. A comparison with a literal gets no meter at all. The same meter yields to traffic and ends a page.
The allowance follows the row's size. A fixed one large enough for a 4 MB value would let a silly expression spend it on each of a million small rows.

My first rewrite also wrapped the call with which `map` grows its result. cel-go recognizes that call by its shape, and otherwise builds a chain of concatenations. One loop over 50,000 items then took 42 s, none of it charged. It showed only as a slow test.

## Reading JSON

For an invoice of 296 bytes, on a crowded machine:

| | µs |
|---|---|
| `jsontext`, member by member (commit `4c9654b7`) | about 1.2 |
| `jsontext`, only validating | 0.47 |
| `gjson`: validating, and then three fields | 0.34 + 0.28 |
| `fastjson` | 0.57 |
| **A scanner that validates and splits the top level in one pass** | about 0.5 |
| A whole row with a filter, a sum and a group: before and after that change alone | 1.73–2.07, and 1.16–1.37 |

The two libraries are about as quick as the scanner. But a filter must judge a value as the services' own parsers do, and I would have had to check each library's idea of validity, of repeated names and of depth. The scanner is 160 lines, and is fuzzed against `encoding/json`.
A path such as `value.total` skips the interpreter. What remains is a floor of about 0.35 µs for the walk and 0.5 for the scan, against 1.6 in all. The rest is CEL's attribute lookup and six small allocations.

## Results

`BenchmarkSum`, with three nodes and the client on eight idle cores, at `c5f2c71c`, in three runs:

| A million invoices in 12 ranges, a third of them summed into 50 groups | Seconds | Bytes on the network |
|---|---|---|
| A client scans, and decodes three fields with `encoding/json` on one goroutine | 3.65–4.29 | 290 MB |
| The nodes sum | 0.28–0.40 | 45–70 KB |

A client that decoded on all eight cores would close much of the gap in time, and none of that in bytes. On a crowded machine, 100,001 groups among 10 million rows were refused in 0.17 s.

With nodes of one thread and 24 ranges, on a crowded machine, a like sum took 1.6–2.2 s on one node, 0.9–1.1 s on three and 0.8–1.4 s on six. The last shows no gain. The machine had three times as much work as cores, and I did not check that the replicas had spread.

## Small writes beside a sum

In the same benchmark, 500 writes a second had a p99 of 2.4–3.2 ms alone, and **12.8–14.9 ms beside sums that ran back to back.** That misses the target of twice.
There are two suspects. The three nodes each take all eight cores for their own. And a scan may spend ten seconds of its unused floor at once, which is longer than the measurement. A plain scan is held back by its reader, and a sum is not.
Commit `25389600` gives filters and sums a class in the budget that saves nothing up.

| That commit alone; p99 in ms, calm and then beside sums | Before | After |
|---|---|---|
| Each process has two threads, so none shares a core | 3.2 and 11.8; 3.1 and 8.6 | 3.6 and 9.3; 2.6 and 6.5; 2.4 and 6.4 |
| Each has eight | 3.2 and 14.3; 3.1 and 15.6 | 2.3 and 7.2; 2.4 and 8.2; 2.4 and 7.6 |

A third run of the earlier commit timed out on a busy host. The later commit's calm runs were mostly quicker too, which the change does not explain, so trust the ratios: 2.8–3.7 fell to 2.5–2.6, and 4.5–5.1 to 3.1–3.4.
A sum without traffic was no slower. **The target is still missed.** The next things to try are a floor below 10% for this class, and fewer allocations for each row, since the garbage collector's time is outside the budget.

## Measured again, with cores for each node

`BenchmarkQuestions` in `test/wide` has replaced `BenchmarkSum`. Its nodes have two threads each on a machine of 32 cores, the sums have a client of their own, and 1,000 writes a second arrive at random. It also checks the nodes' sums against the client's.

My guess was that a sum's steps are too long. A step is 512 rows, which takes a scan a quarter of a millisecond and a sum nearly one. Commit `154c641e` tries that and two other remedies, and `097206b6` removes them.

| p99 in ms, calm and then beside sums | Each by itself, on 200,000 invoices | Four clusters at once, on 300,000 |
|---|---|---|
| **No change** | 4.4, 6.4; 4.6, 6.1; 4.3, 6.6 | 3.5, 9.3; 6.7, 12.6; 5.5, 16.6 |
| Steps of 32 rows | 16.3, 7.4; 4.9, 7.2; 4.4, 6.2 | 3.5, 9.1; 7.8, 12.4; 5.3, 16.6 |
| Sums leave one core free while there is traffic | | 3.5, 8.9; 6.7, 14.2; 5.1, 18.1 |
| A floor of 2% in place of 10% | | 4.8, 9.8; 7.0, 12.2; 5.6, 17.9 |
| The last two together | 4.0, 4.6; 4.4, 6.2; 4.4, 5.6 | |

The guess was wrong, since shorter steps gained nothing. The last row gained in two runs of three, but would leave a sum on a busy node a fifth of its guaranteed speed, so I did not keep it.
The four clusters summed at the same moments, and their figures move together. So that column probably measures the host.

On a million invoices the ratio was 1.6, 0.8 and 1.4, which meets the target. **That comes from the new layout and from other work, and not from any change here.** Nodes that share their cores may still see three times, as above.

## Rewinds by an expression

[The figures](figures-and-targets.md#sums-and-rewinds-by-an-expression) are for an expression that matches every bad transaction. Against a diff and a rewind by tag it took 1.3, 2.0 and 1.3 times as long, and 1.6, 2.2 and 1.8 times on eight crowded cores.
In a profile of its first two seconds, the plan's reads took 47% of the nodes' time, and the search 31%.

**Small writes miss their target widely during it,** with a p99 of 73 to 127 ms. They go to the ranges that are rewound, though not to its keys. In the quietest run the rewind by tag gave 12 ms and this one 73, so something in handling the list of ids is the suspect. It has not been traced.
They also miss it beside scans after a preview. Like any scan, those may spend [what their floor has saved](budget.md#reads-save-their-floor), which is the likely cause.

### Tracing those writes

Later the writes were timed in bunches of 50, through three such rewinds in each run, with a calm p99 of 3.5 to 7.7 ms. The list is not the cause. **There is one stall of 70 to 100 ms as the search ends,** when its last stretch is put together, sent and decoded. The plan's reading adds a few bunches of 15 to 40 ms, and now and then one of 120.

| The writes' p99, ms | Three rewinds | The search, s |
|---|---|---|
| No change | 61, 101, 63 | 1.1 |
| The node yields while it sorts the stretch | 51, 75, 50 | 1.7–2.2 |
| It yields in every loop over the stretch, and makes the ranges' shares of the list one at a time | 89, 50, 69 | 1.3–1.5 |
| Stretches of an eighth of the size | 17, 18, 19 | 2.1–2.5 |

A trace showed the node's task running for 170 ms with no pause of its own, so I expected yielding to end the stall. It did not, and the trace shows no other task waiting for a core meanwhile.
The suspect now is the benchmark's own process, which decodes the answer and also sends the writes. Sending those from another process would tell.

None of the three was kept. Small stretches double the search's time, and the p99 is still over twice the calm's. **The target is still missed.**

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

So `value.total == 0` has no result for a total of `"0.00"`. It is false for `null`, and for a string that does not spell 0.
The same holds inside lists and objects, and for a string that spells the time or the truth value that it is compared with.

`has` and `.?` have no result for a string, which may be a document that was encoded twice. `null` and numbers have no fields. Give an optional field `orValue` before you compare it with a value.
A key that is not UTF-8 has no characters, so `size`, `substring`, `matches` and the like have no result for it. `startsWith`, `endsWith`, `contains` and `split` go by bytes.
To name other bytes, compare `bytes(key)` with a literal such as `b"t/\x81"`. The time zone `Local` is refused, since each node has its own.

The command then exits with 2, because its answer may be short. `--sum`, `--min` and `--max` print nothing, and an export is left unfinished.

| What | Limit |
|---|---|
| An expression | 16 KiB |
| Its work for one row | 10,000 steps, and 16 for each byte of the row, up to 10 million. One loop over a value fits. A costlier expression fails the whole query. |
| Arguments of `matches`, `replace`, `join`, `indexOf` and `lastIndexOf` | Literal strings only. Regular expressions may have about 20,000 parts in all, with repeats written out. Those may include 500 Unicode classes such as `\pL`, or about eight very wide ranges that ignore case. |
| Keys of a map in an expression | Literal strings and integers only |
| A number | 100 significant digits, within 400 places of the decimal point. A row with a larger one cannot be judged. Sums have no limit. |
| Groups | 100,000, each named in up to 1 KiB. Over HTTP and in the console, together a sixteenth of the node's `--memory`, counting 132 bytes more for each. |
| Transactions in a rewind's list | 10 million. While it is planned, each node with one of its ranges holds 12 bytes for each. The plan must also fit its node's memory. |
| A saved preview | 512 KiB, which is about 5,000 spans. To be read, it may keep or discard 10 million transactions. |
| One key's writes since `--from`, in a listing of transactions | No limit, unless its range has been rewound since then. Then 2 million that it lists, or more on a large node. |
| Prefixes that are always left | 100, each of up to 256 bytes |
