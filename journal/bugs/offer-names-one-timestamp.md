# A preview offered a command that was refused

**Found by** an independent model's test of the repair's fixes.

**How it showed.** For an import's rows, with `--until` at their timestamp, "Take back those that stay too" printed a window of one timestamp with `--dependents undo`. That is refused where several transactions share it.

**Cause.** The client steps back a microsecond to avoid that form, but only if the plan already discards. The offer changes the plan afterwards.

**Fix.** The offer steps back too, if the preview found no earlier chosen write.

**Test.** `TestTheOfferToTakeBackAnImportsKeptRowsWorks`.
