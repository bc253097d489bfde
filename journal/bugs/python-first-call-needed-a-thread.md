# Python's first call needed a thread

**Found by** an independent test of the clients.

**How it showed.** A program's only call was in an `atexit` handler. On Python 3.12.1 it raised `RuntimeError`, the write was lost, and the exit code was 0.

**Cause.** The first call asks every endpoint for its cluster, each in a thread. That version starts none at shutdown, and no version can at a process's limit.

**Fix.** An endpoint whose thread cannot start is asked by the caller. Asking all in turn always would cost 2 s for each silent endpoint. `asyncio` resolves names in threads, and a loop over raw sockets would have had to do TLS and HTTP by hand.

**Cost.** Without threads, those waits add up.

**Test.** `test_first_call_needs_no_thread`.
