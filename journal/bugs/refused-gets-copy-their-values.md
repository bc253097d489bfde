# Gets that were refused for memory had already copied their values

**Found by** a load on the HTTP API, and then through the Go client. Release 0.3.0 has it.

**How it showed.** 768 gets at once of one 4 MiB value took a leader with `--memory 512MiB` to two or three times that.

**Wrong guesses.** It looked like a regression, because 0.3.0 stayed at 473 MB in one run. That run was luck. The second guess was that
an answer stops being counted while it waits for its echo. It does not.

**Cause.** A get copied its value out of storage, and only then asked for room. Clients send a refused get again, so the leader had copied
17 GB after a few seconds, for answers that come to 3 GB in all. A value has no pointers, so Go's collector does not slow down whoever allocates
it, and one slow collection let the heap run far past its limit.

**Fix.** `Reader.GetReserved` asks for room when it knows the value's length, before the copy.

| Build | The leader's peak in three runs, MiB |
|---|---|
| 0.3.0 | 1,084, 1,181, 1,715 |
| Before the fix | 1,026, 1,388, 1,680 |
| With it | 380, 392, 406 |

Every get succeeded in each of these runs.

**Test.** `TestGetThatIsRefusedForMemoryCopiesNoValue`.
