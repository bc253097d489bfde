# `--spans-from` took a spreadsheet's other cells for part of a range's end

**Found by** an independent model's test of the commands.

**How it showed.** A sheet with a second column saves `range a..b` as `range a..b,` or `range a..b,a note`. The range then held the key `b` too, which was meant to stay.

**Cause.** All that followed the two dots was the end. I had first left it so, since keys do have commas and semicolons, and the preview repeats them. But nobody reads a preview for a comma, and `--yes` reads none.

**Fix.** A line is refused if what comes before its first comma, or its first semicolon, is a range by itself. Only then does it read both ways: `range a,1..a,5` and `range user:5..user;` are taken as before.
Ebb prints an ambiguous end in double quotes, so what it shows reads back. `--range` is no file's line, and is unchanged.

Prefixes and keys are left alone, as they are for [other stray marks](table-with-a-title-read-as-a-listing.md). More cells can only narrow them, as a rule to nothing, and the preview says so.

**A hole in that fix.** An independent model's test of the clients tried `range a..b|note` and `range a..b # note`, which still took `b`. A bar, and a `#` after a space, now count as the comma does.

**Cost.** A file that means `range a..b,` must now say `range a.."b,"`.

**Tests.** `TestASpreadsheetsOtherCellsWidenNoRange` and `TestShownKeysAndSpansReadBack`.
