# Gets of many large values took a node past its memory

**Found by** an independent model's stress test.

**How it showed.** Sixteen callers each got 11 values of 4 MiB, and a node of 256 MiB peaked at over 600 MiB.

**Cause.** A get read up to 48 MiB on each of eight tasks, and asked for room only when its answer was to be sent. The answer was then copied whole.

**Fix.** Past 256 KiB a get takes room among the node's answers as it reads, and is refused as overloaded when there is none. One may pass the limit while the
others hold under half of it, so the largest still get through, one at a time. Large values are sent from where they were read. The same kind was in two more
places, which now stop at 256 KiB: the copies that a get takes from the cache, and the values that a transaction's conditions keep for it.

Paging would suit slow links better, but clients of the second release cannot ask for it, so the node would have needed this as well.

**Cost.** A get of over 256 KiB is read from the engine even if it is all cached. A refused get has read a value for nothing. The node now peaks at about 215 MiB.

**Test.** `TestLargeGetsKeepToTheMemoryLimit`.
