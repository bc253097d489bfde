# "First page" showed an earlier listing as the present

**Found by** using the console in Chromium as support would.

**How it showed.** In Data, with no moment picked, going back to the first page showed old values.

**Cause.** Later pages read at the first one's timestamp, and the link back kept it.

**Fix.** The link drops it, and later pages say that their time is that of the first.

**Tests.** "shows the present on the first page of data" in the browser.
