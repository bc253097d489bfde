# The shipped unit left a crashed node down

**Found by** an independent model's reading of the documents and of `deploy/ebb.service`. Nobody ran the unit, and there is no systemd where this was fixed.

**How it showed.** Go ends a panic or a fatal runtime error with exit code 2. That is also Ebb's code for a mistake in the flags and for a superseded
clone, so the unit names it in `RestartPreventExitStatus`. A request that panicked three replicas left them all down until somebody came.
SIGHUP ended a node with no handover, and systemd counts that signal as a clean end.

**Fix.** A node calls `debug.SetTraceback("crash")`, so the runtime ends it with SIGABRT, and it ignores SIGHUP. The unit sets `LimitCORE=0`.

| Option | Why not |
|---|---|
| Drop the line from the unit | A superseded clone would be restarted every two seconds beside its original. |
| Give mistakes another exit code | Scripts rely on 2, and units that are already installed would still not restart a panic. |
| `recover` at the top of each goroutine | It misses fatal errors, such as running out of memory, and Pebble's goroutines. |
| Hand over and stop on SIGHUP | The unit would need `Restart=always`, and a tool that rotates logs would still stop the node. |

**Tests.** `TestUnitRestartsACrashAndNotAMistake` reads the rule from the unit, and applies it to how real processes ended. `TestHangupLeavesANodeRunning` forms a cluster of nodes that were sent SIGHUP.

**Cost.** A crash prints every goroutine's stack, and outside the unit may leave a core.
