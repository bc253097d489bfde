# Full disks and damaged files

[Bad disks](bad-disks.md) supersedes what this says of refusing writes. The ballast and the checks for damage stand.

`test/limits` gives each node a tmpfs of its own, or damages one node's folder, while a client checks every answer.

## A disk that something else fills

**Problem.** A node refuses users' writes below 512 MiB free, and that was enough when Ebb itself filled the disk:
after the retention was shortened, writes came back in 2 and 9 seconds. It was no use against a program that takes
every free byte. Reads need leases, and leases need a log record twice a second. Of three nodes, two exited when the log
could not begin a file. In another run a node hung for 30 s on SIGTERM, waiting for a flush that Pebble retries for ever,
and at its next start panicked on the manifest.

| Option | Why not, or why |
|---|---|
| Wait for room | Nothing dies, but leases lapse, so with every disk full nothing can be read. Kept as the last resort. |
| Allocate log files ahead | Does nothing for the manifest, and every restart would strand the rest of a file. |
| One large ballast file | The other program takes whatever the first write does not. |
| 32 files of 2 MiB, one freed for each write that finds no room | Chosen. The log grows 256 KiB at a time, so even a piece that is mostly stolen lasts. |

Only the last was built. Tables do not draw on the ballast: a flush is larger than all of it, and the log holds the same data.
For that reason too, a stopping node gives up on a flush that has no room. Free space is now looked at ten times a second.

With one disk or all three held at zero bytes for over 10 s, and a node restarted meanwhile, no node died. The slowest of about
19,000 refused writes and reads took 35 ms, and writes resumed 100 ms after there was room.

A snapshot's last table, which has its records, is written after the old replica has been stopped, and finding no room there used to stop the
node. Writing it earlier would have left the same failure in the ingestion. Nothing has changed until that succeeds, so the old replica now
resumes, and the snapshot is refused and offered again (`TestSnapshotWhoseLastTableFindsNoRoom`).

**Left open.** On macOS, Pebble's `Preallocate` is what
the ballast relies on, and it has not been tried there.

## Damage

Of 16 kinds of damage to a stopped node's folder, 5 were refused with advice and 7 with only a library's words. The other 4 were
not noticed: a missing `raft` folder, newest log file, `data` folder or manifest marker. Both libraries make afresh what is missing.
Recall makes that safe for one node, but an operator who cleared `raft` everywhere to save space would lose writes in silence.

The log and the engine now vouch for each other: a log with a ceiling needs an engine, and an engine with records needs such a log.
An empty file names the newest log file. A refusal must not repair anything, so each case is started twice.

A corrupt block used to fail only the read that met it. The node would have gone on leading keys that it could not read and that
two other nodes could. It now exits, as it does when a log entry fails its checksum on being read back.

Some damage cannot be told from a crash: a log cut short, a bad last record in the manifest, an old copy of either half. The node
then starts as one with an old disk. With the only other holder of the newest writes paused, no read was stale, and all three replicas
were right afterwards.
