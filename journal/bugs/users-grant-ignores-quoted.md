# `users grant` and `users revoke` ignored `--quoted`

**Found by** an independent model's test of the clients.

**How it showed.** `--quoted --prefix '"a\x2f"'` named a prefix that begins with a quotation mark.

**Cause.** The prefixes did not pass through the function that reads every other key.

**Fix.** They do, and one that is empty once unquoted is refused, as it would mean every key.

**Test.** `TestAQuotedPrefixIsGrantedAndRevoked`.
