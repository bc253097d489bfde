# A time of day escaped the check of cluster time

**Found by** an independent model's test of the clients.

**How it showed.** Cluster time had been five minutes behind the wall clocks, so dates of that stretch were refused. But 57 minutes later, in a zone at +01:00, `ebb get --as-of 20:55:30` exited with 0 and gave a later value.
The full date of the same instant was refused. The console, and a rewind's `--to` and `--until`, share the code.

**Cause.** `when.IsDated` decided whether text is a date by parsing it in UTC against the local clock. Parsing refuses a time of day that is up to five minutes ahead, and so that text was taken for no date at all.
It skipped the check, and was then read in the user's zone, where it was an hour old and valid.

**Fix.** Reading the form is now apart from placing it in a zone. `IsDated` and `IsLocal`, which also compared two parses, go by the form and read no clock.

**Cost.** None.

**Test.** `TestEveryTimeOfDayIsDated` tries all 1,440 minutes, of which five failed before.
