# A quoted key was taken for a table's header

**Found** by `TestShownKeysAndSpansReadBack`, on one of its random runs.

**How it showed.** A listing whose first key was `";key;` was refused as a list of keys, with a message about a row that was cut off.

**Cause.** The writer asked whether the bare key looked like a header, and the reader whether the printed line did. Quoting adds a backslash and two quotes, after which a lenient CSV reader divides the line differently.

**Fix.** Both now ask one function, `mayBeHeader`, about the printed line. The writer then escapes a letter of the word. 200,000 random cases pass.

**Test.** `TestKeyThatIsAHeaderOnlyOnceQuotedReadsBack`.
