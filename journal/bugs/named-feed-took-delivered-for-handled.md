# A named feed took delivered for handled

**Found by** an independent test of feeds.

**How it showed.** `ebb feed --name` wrote to a TCP socket whose reader never read. The cursor was saved, and the next run listed none of 20 changes. Through a pipe, `sed -n 1p` lost every line but the first.

**Cause.** The command asked the kernel what was unread. For TCP that counts only what the other machine has not acknowledged. And a line that has been read has not been handled: from the writing end, a reader that is working on it looks like one that has finished.

| Option | Verdict |
|---|---|
| Refuse TCP, and go on probing pipes | It leaves the pipe's loss, and the calls for each system. |
| Into a pipe, print and never save | Nothing is lost, but an existing consumer would silently get everything again at each start, until the feed lapsed. It is there as `--no-save`. |
| Read acknowledgements from a second pipe | Every consumer would need a protocol. `ebb feeds save` does the same with a command. |
| **Save only after a sync, or a command's exit code** | Chosen. Any other output is refused before the feed is claimed, so a mistaken run displaces no consumer. |

A batch reaches its command as an unlinked file. Through a pipe, a kill of `ebb` would hand the command a cut line, and then the end of its input.

Reading the old code showed a second fault. After a failed sync, the command synced again as it ended, and saved if that succeeded. Linux reports a lost write only once. A failed acknowledgement is now final. No test makes a sync fail, but a failed command takes the same path.

**Cost.** A breaking change for `ebb feed --name | program`. `--exec` starts a process about once a second while there are changes. The pause of 200 ms at each save is gone.

**Tests.** `TestNamedFeedIsRefusedWhereNothingAcknowledges` and `TestNamedFeedMovesOnlyWhenItsCommandSucceeds`. They replace one that required a pipe to work. The test with the TCP socket read the next run through a pipe, so its copy reads a file, and also requires the refusal.

**Second reader.** As strict. Two tests were replaced: one required that a pipe's unread lines come again, and the other showed the loss. The new ones require that after any pipe both changes are still there, and that a saved place does move. The copy with the socket keeps its count of 20.
On three nodes, 30 runs of each consumer were ended by random signals, and nodes were killed. Neither a file nor `--exec` missed any of 214 writes. A command that exits with 0 without reading moves the place, since that is its word. [One fault](feed-batches-shared-one-file.md) was found.
