# A step of the clocks dropped saved previews

**Found by** seed 62005773 with `-nodes 5`. A client saved a preview, an operator stepped cluster time by a day, and half a second later `--apply` was told that there was no such preview.

**Cause.** Previews expired by cluster time, where pins and backups go by paced time. The sweep runs once a minute, so a seed of five seconds seldom meets it.

**Fix.** The sweep goes by paced time. The checker could have excused the refusal instead, since a day had passed by one measure. But a whole cluster that is stopped overnight keeps its history and pins, and should keep the preview that was waiting for a second person too.

**Test.** `TestSavedPreviewOutlastsAStepOfTheClocks`.
