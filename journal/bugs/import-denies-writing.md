# An import said that nothing was written, and had written

**Found by** an independent model's test of the clients.

**How it showed.** One batch was refused while another's answer was lost. Also, a pipe's bad row gave exit code 2 after rows had been written, and SIGHUP gave no code at all.

**Cause.** Only the first error was looked at.

**Fix.** The loader remembers a doubt about any batch. Every failure after a possible write exits with 7, and SIGHUP ends a command as SIGTERM does.

**Test.** `TestFirstFailureHidesNoDoubt`, `TestPipeThatFailsAfterSomeRowsAdmitsThem`, `TestHangupEndsAnImportWithItsExitCode`. `TestFailedImportSaysWhatItWrote` had demanded exit code 2, against the manual.
