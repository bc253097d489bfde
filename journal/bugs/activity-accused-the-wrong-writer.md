# The activity chart accused the wrong writer

**Found by** independent trials of a billing service and of the console.

**How it showed.** When the newest writer had no tag, `ebb activity` proposed to take back the payments. In the console, one late write under `v2/issue2` marked every `v2/` tag as having appeared last, though others had begun since.

**Cause.** The empty tag was never a candidate. A deploy's tags were gathered by name alone.

**Fix.** The empty tag counts, and its advice uses `--untagged`. One tag is named as the last. Its deploy's others join it only as far back as the first other writer.
If writes without a tag are older and go on, the command says that a new writer among them cannot be told apart.

**Tests.** `TestNewestIsTheWriterThatAppearedLast` and `TestActivityNamesANewWriterWithoutATag`.
