# `--keys-from` read a table under a title as a listing, and a range took quotation marks for keys

**Found by** an independent model's test of the clients, with files as people save them.

**How it showed.** A spreadsheet saved with tabs had a title above its header. The rewind took its first column for the keys, so it discarded good writes and left the damage.
`range 'a..b'` with its shell quotes, or with an editor's curly ones, covered everything below or above the keys meant.

**Cause.** A header below the first line, in a file of tabs, was assumed to be a listing's value. That was a guess from data, kept for listings that printed `key` bare.
Ebb's listings now quote such a cell, but the lines of discarded values did not. A range's bound could be any bytes.

**Fix.** Such a file is refused, as it already was without the title, and discarded values are quoted like the rest. A bound that starts with a quotation mark is
refused unless it is in double quotes under `--quoted`, and Ebb prints such a bound that way. Keys and prefixes are left alone: a stray mark there matches nothing, and the preview says so.

**Cost.** A listing that the second release printed is refused if one of its first values is `key`.

**Tests.** `TestListsAreReadExactlyOrRefused`, `TestDiscardedValuesPassForNoHeader` and `TestBoundsThatStartWithAQuotationMark`.

**The first fix was not enough.** An independent model's test of that fix saved a table that quotes text and not numbers, with a year for a heading. A quoted `key` beside a bare cell
still passed for a listing's line: another guess from data. Listings now always write that cell as `"k\x65y"`, so the guess is gone, and any line of tabs that names the column is refused.

**Nor was the second.** The same test left two leads, and both were real. A header was looked for only in the first 20 lines, so under longer notes the first column was still taken for the keys.
Now each line is checked as it is read, by the rule that listings are written by, and a line's meaning no longer depends on its place. And only quotation marks were refused in a bound:
`[a..b)`, as an interval is often written, or a pasted zero-width space still widened the range. A bound is now also refused if it starts with a space or with a bracket that it never closes,
or has an invisible character anywhere. Refusing every bracket would have broken keys such as `{tenant}/1`.
The tests are `TestAHeaderIsNoticedHoweverFarDown` and `TestStrayMarksWidenNoRange`.
A test of that fix in turn put a tab before a bound, as a cell cut from a table has. I had taken only spaces proper for spaces; now any white space counts.

**Nor the third.** An independent model's test of the commands pasted a colour code before a bound, and every key below the range was rewound. I had counted format characters as invisible, and not control characters.
A space or a carriage return at a bound's end moved it by one key. All are now refused. So is a line that starts with a byte order mark, as where two files were joined: its key had matched nothing, in silence
(`TestJoinedFilesLoseNoKeyInSilence`). Commas after a bound were [another such mark](spreadsheet-cells-widen-a-range.md).
A test of that fix found characters that show nothing and are neither, such as the selector after an emoji. Those that Unicode calls ignorable, and the blank of Braille, are now refused too.
Bytes that are not UTF-8 stay allowed on the command line, since `a\xff` is a usual end of a range, and the preview shows them escaped.
