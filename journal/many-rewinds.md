# Many rewinds at once, and very long lists

## Many callers

320 callers that each rewound one key got 77 a second between them, and an earlier study saw 12 with half failing. Reading the code gave five causes.

| Cause | Change |
|---|---|
| Every start read and rewrote one id. | A start that loses that race, and its node's others for a second, reserve an id with an add. |
| Every start listed the tickets and the beats, stepping over a minute of deleted ones. | Tickets are swept twice a minute. Running jobs are counted from the pins that each node already has. |
| The end of any job woke every waiter, to read its own record. | A waiter is woken by its own job. |
| A range took 16 unsettled markers. | It takes 16 over the same keys, and 256 in all. |
| Any rewind in a range refused every try sent before it, so a slow transaction could lose for ever. | A node lists its recent rewinds with an outline of their keys. A new leader refuses what was sent before its term. |

Always adding would be one path instead of two, but costs every start a commit, and skips an id whenever one is refused late. Blocks of ids for each node would put the listing out of order.
Committing a node's starts together keeps ids dense, but nodes still race, and one lost condition sends the whole batch round again. We changed all five at once, and did not measure each.

Three nodes on an idle machine now make 2,000 such rewinds a second (1,912 to 2,089 in three runs), and none fails. One caller's transfers beside them fall from about 500 a second to 106, and the longest takes 47 ms.

## Millions of listed keys

A rewind took 100,000 spans. Raising that limit would not do: a decoded span is about 130 bytes, so 5 million are 650 MB for each copy on the coordinator and again in each replica's
lock and marker, and they would all be logged inside the fence.

So a long list is a filter on a few spans. The client sorts it, packs it in pieces, and stores those in the meta range, from where any node can take the job over. The coordinator gives each range its keys as it would a plan's
exceptions, before the fence, and a marker searches them where they lie. That is 4 bytes a key and whatever it does not share with its neighbours. In two runs on a busy machine, a rewind of 5 million keys took 10 and 12 s on three nodes
of 1 GiB, and no other request took over 12 and 88 ms. The nodes peaked at 847 and 927 MiB, having reached 615 and 767 while loading. The preview took 77 s with one request at a time, and 30 s with 32.

- Having the client stage the pieces itself would save the stop in the meta range, but ranges would then keep data for no job, and each would have to prove that it had all its pieces.
- The list is dropped when the job ends, since the meta range does not split. An undo needs none: it switches only what the rewind switched. The listing of changes reads the rewind's own versions.
- The meta range keeps four lists. At first one that was never started kept its place for ten minutes, so four uploads that timed out under faults shut everyone out. One that has had no piece for ten seconds
  now gives its place up when another needs it, and a fifth waits. If its sender does go on, that rewind fails for the missing pieces and changes nothing.
- The spans end where neighbours share the shortest prefix, so they stay inside the prefixes that a user has rights over. They are only an outline, so the console does not offer to run such a rewind again.
- The simulator's clients send any four keys as a list, so random runs check lists against the model. That found two faults. The client used to look for a listed key that matched, so a list that matched nothing
  committed when it could not tell in time; the coordinator now looks. And a step of cluster time expired a list before its start; it now ages by the monotonic clock.

A list cannot have a filter, since the planner would need it too. Its preview reads 10,000 keys in a request, and does not count the transactions that it cuts. A span delete that a list takes back in part
stores a span for each listed key within it.
