# Back in the console invited a second run of a computed fix

**Found by** an independent test of the console.

**How it showed.** After `total=value.total-4` had committed, the browser's Back showed the same preview with a live Confirm. A total went from 184 to 176.

**Cause.** A confirmation looks only for jobs that committed after its preview, and Back makes a fresh preview.

**Fix.** The preview of a computed fix looks through the log for the same plan. If one stands or is running, the page names it, and has a link to a second run in place of the form.

Two plans that differ only in `old` were suspected of passing for one. They do not, since the comparison has that time to the microsecond, and the test now holds it to that.

**Tests.** `TestConsoleSaysThatAComputedFixHasRunAndTellsPlansApartByOld`.
