# The console read a time in another zone than its page named

**Found by** an independent model's test of the clients.

**How it showed.** With a second tab switched to UTC, a time typed on a page that said New York was read as UTC. A browser that moved to another zone kept the old one.

**Cause.** The zone was only in a cookie, which all tabs share and which was set once.

**Fix.** The script sends the page's zone with each typed time, and renews a cookie that names neither UTC nor the browser's zone.

**Test.** Two tests of zones in `test/console/truth.test.js`.
