# Reading a preview, and committing it by its id

## The problem

A billing team could check a repair's books only by committing it in production. A preview listed the changed keys, but a sum over all invoices as they would be meant
downloading both and merging them. Nor could a second person commit what the first had checked, except by retyping the command, which found a new time to go back to.

## What an id names

| Option | Why not |
|---|---|
| The plan itself, encoded | It needs no storage, but is over 100 characters for the simplest plan, and too long for a command line with a few thousand spans. |
| The plan in one node's memory | It would die with the node, and within ten minutes. |
| **A record in the meta range: the plan and its timestamp** | Chosen. The result follows from those and from history that no longer changes, so the record can be lost but never be stale. |

A preview works without the meta range, so saving has 3 s and its failure costs only the id. It pins nothing: every `--dry-run` would otherwise hold history for a day.
Room is made among one user's previews, so that a script which previews in a loop cannot push out a colleague's.

## How a range gets the exceptions

| Option | Why not |
|---|---|
| Each range asks the planning node for its share | It sends least. But if that node dies, 300 others must agree on who plans again, in the middle of a scan. |
| The client sends them with each page | Scans that ask each node once, as sums do, would send all of them to every node for every page. |
| Store them with every preview | A first preview often keeps every transaction, through a counter. Writing 36 MB for 3 million would slow the very preview that is thrown away. |
| **Store them as a list of transactions, when the first reader asks** | Chosen. Nodes already load and cache such lists for filters. Routing, paging and sums needed no change. |

The price is that each node with a range loads all of them, at 12 bytes each, and that more than 10 million cannot be read.

## How a key is read

The first plan was to add an imaginary marker to the reader's view, one microsecond after the preview. Reading the engine showed three traps, so it was not built. A real write may have that timestamp.
A marker's reader takes a long chain without a logged value for untouched. And the imaginary time could leak into a client's clock.

Instead the query replays the key's chain as the listing of changes does, and labels the result with the preview's own time. The engine is unchanged, and long chains need nothing from a planner.
That also makes the view a second implementation for long chains, which the checkers compare with the planner's.

## Speed

`BenchmarkAfterRewind` scans 400,000 invoices in four ranges. The target was 1.5 times a scan as of the time that the rewind goes back to. These are the ratios in three runs on an idle machine of 32 cores.

| Invoices damaged | Scan | Sum |
|---|---|---|
| One in 100 | 0.83, 0.90, 0.89 | 0.88, 0.98, 0.90 |
| Half | 1.46, 1.45, 1.25 | 1.16, 1.30, 1.27 |
| All | **1.81, 1.76, 1.80** | 1.49, 1.39, 1.33 |

**It is missed where every key is damaged.** The plain scan steps over the bad version without decoding it, and takes about 0.5 µs a row in each range. The view must decode it, hash its transaction,
test the filter and search the exceptions, which adds about 0.4 µs. That split is from the times and from reading the code, not from a profile.

| Tried | Result |
|---|---|
| Build every damaged key's chain | 1.6 times with half damaged and 1.8 with all, in one run on a crowded machine |
| Skip the chain for a key with one write since, and copy no value that is replaced | Kept. Beside the row above, its gain with all damaged is within the noise. |
| Search the exceptions by interpolation (`2e2d9a35`) | Slower: 92 ns against 76 for bisection, among 10,000. Removed. |

The search is a fifth of the extra time, so a filter of bits in front of it would not reach the target either. Taking the key's fate from the index of changes, without decoding the bad version, is the next thing to try.

### With a profile

The guess above had missed two costs. A reader remembered only the last tag, and a view meets the bad one and the good one in turn, so it made two strings for every row. And a key that stays was first checked for a single write, after which its chain had to seek back.

`BenchmarkAfterRewind` in `internal/storage/query` reads 150,000 damaged keys in one engine. The five builds ran side by side, three times. In the last two the host took time from the machine, and the plain scan varied from 384 to 746 ns, so only the first compares them.

| Each change alone; ns a row | The plain scan | The view | The view in the disturbed runs |
|---|---|---|---|
| Before | 360 | 1,102 | 1,706; 1,162 |
| Remember four tags and users (`23354ea1`) | 367 | 1,006 | 1,143; 1,148 |
| No seek back (`21741bc8`) | 362 | 967 | 1,205; 1,037 |
| Bisect the exceptions without branches (`fbad03ee`) | 359 | 1,027 | 1,704; 1,181 |
| **All three** | 355 | 902 | 1,439; 1,502 |

Through a cluster the ratio was then 1.66, 1.72 and 2.10. **The target is still missed.** A third of the nodes' time is now Pebble stepping over both versions. The plain scan can skip whole blocks of later versions by their times, and the view cannot, since it must see who wrote them.

A first comparison was void: it gave the client's benchmark three different servers, but that benchmark's nodes are its own binary. Its three copies ran at once, and each showed a ratio of 3.0 to 3.4. No run by itself did, and I did not find why.

## What changed sides

The job plans first as of the preview, and keeps that set of exceptions. Nodes of the graph keep their numbers, so each later round compares two bitsets, and the last does so inside the fence.
If another rewind overtakes it, the job is refused. Starting again from the present would commit something that nobody had audited.

`--max-changed 0` does not mean that the data equals the view, since good writes go on. A bound on all writes would make it useless on a live system.

## Checks

The simulator and the black-box test save previews under faults, and read them by id. The rows and the diff must be what the model's rewind gives, and the sums what the rows give.
The simulator also applies them later, and compares the counts of changed sides with the model. Five planted faults in views, drift and the counter check were each caught within 41 seeds.

## Left undone

- A preview's warnings are still put together in the client library. HTTP and the console run that library on the node, so there is one copy, but it takes several round trips.
- A rewind by an expression reports late matches and does not take them back. That needs a list that can grow inside the fence. Until then, freeze the writer first.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

Such a read is as of the preview's own time, and always gives the same answer. A value that the rewind would write has the tag `rewind:preview`.
A diff lists what the rewind would change or, with `--from`, what would then differ from that time. The preview of an undo works the same way.

`--apply` commits the plan, and a second person may run it. Writes go on after a preview, so the rewind still decides as of its commit. Its result and its record
count the transactions that **changed sides**, and name the first hundred of the first two kinds:

- those that now stay, such as an invoice that has been paid since;
- those that are now taken back;
- those that came after the preview, and are taken back. A rewind without a filter counts its later writes here, and one more for each transaction that deleted a span, even if that found no key.

`--max-changed N` refuses the rewind if those add up to more than N. A later good write that changes no transaction's side does not count, though it
changes the data. The rewind is also refused if another has changed its keys since the preview, or if the keys that are always left have changed.

A preview has no id if it would be refused, has nothing to do, or cannot reach the meta range within 3 s.
