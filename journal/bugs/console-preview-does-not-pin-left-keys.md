# The console's preview did not pin the keys to leave

**Found by** an independent model's test of the console, in a browser.

**How it showed.** The page said that the history was pinned for 15 minutes. Confirming 25 s later failed as too old, near the window's edge.

**Cause.** The commit reads the left keys' history to see that transactions are whole. The Go client's preview pins them, but it closes when the page has been sent, and the console's own pin had only the spans.

**Fix.** That pin has both.

**Test.** "pins the keys to leave too" in `test/console/truth.test.js`.
