# Forked Python workers got each other's answers

**Found by** an independent test of the clients.

**How it showed.** A program made one call and then forked, as `gunicorn --preload` does. In each run about 400 gets gave another account's balance, and about 100 failed withdrawals were reported as made.

**Cause.** The children inherited the pool of idle connections, and all read the same sockets.

**Fix.** A connection records the process that opened it. Any other process closes its copy and opens its own. A feed that was being read at the fork checks before each read, and resumes from its cursor.
`os.register_at_fork` would not do, since servers that fork from C need not run its hooks.

**The same kind elsewhere.** A signal's exception could come after a connection had gone back to the pool, but before the call had let go of it. The call then closed it, and the next raised `AttributeError`. Now the call lets go first.
Node.js and Go programs do not fork without `exec`.

**Cost.** One `getpid` for each read of a socket.

**Tests.** `test_forked_processes_get_their_own_answers_and_events` and `test_call_that_is_interrupted_at_any_line_leaves_the_client_sound`.
