# Import refused a header with a comma in quotes

**Found by** an independent model's test of the clients.

**How it showed.** `"Amount, EUR"` was refused for a space after a delimiter.

**Cause.** The check looked at the raw line.

**Fix.** It passes over quoted text.

**Test.** `TestHeaderWithACommaInQuotes`.
