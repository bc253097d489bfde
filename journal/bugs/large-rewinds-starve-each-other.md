# Large rewinds starved each other, and one with very many tags never committed

**Found by** an independent model's test of limits under load.

**How it showed.** Sixteen rewinds by tag, of 0.7 s each, were all still arming after two minutes. And a filter of 1,000 tags over 12,000 ranges failed attempt after attempt, while puts elsewhere waited 16 s.

**Cause.** Whichever plan took a page while the node's plans were over their memory was dropped, however far it had got, and began again at once. For the second, every fence logs the whole filter: 800 MB in an attempt that has a few seconds.

**Fix.** Plans in their first reading stand in a queue (`repair/memory.go`). Past half of the memory only the first goes on, and the others give way to it. A rewind whose filter would put over 64 MiB in its fences is refused, in the preview too, with what to do instead.

**Not chosen.** Logging a long filter ahead of the fence, as exceptions are. That would lift the limit, but needs a new form of marker, and the limit is 1,000 ranges even for the longest filter.

**Tests.** `TestAPlanIsNotLostToALaterOne` and `TestALongFilterIsRefusedOverManyRanges`.
