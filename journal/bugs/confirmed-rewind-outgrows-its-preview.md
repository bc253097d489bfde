# "Rewind 1 key" deleted 500 good keys

**Found by** two independent models' tests: of the console, and of a billing service repaired by the manual.

**How it showed.** 500 keys were written between the preview of a rewind without a filter and the click that confirmed it, and all went. At the
command's prompt, another person's repair committed meanwhile, and "yes" reversed it.

**Cause.** Only `--dependents undo` had a bound. A plain rewind counts nothing, which is why it is quick.

**Fix.** A rewind that a person has confirmed carries the time of its preview (`Preview.Confirmed`). Its coordinator counts the writes since then,
before each attempt and again inside the fence, in the ranges that say they have had any. It is refused if a rewind is among them, or if they
are more than the preview discarded. If the preview warned that a tag was still writing, 100 more pass. A second preview in the client would
have been simpler, and would have missed whatever is written while the job waits for a range. With `--yes` nobody has read the preview, and
the command means "as it was at T", so there is no bound.

The first try passed with fake ranges, and on real nodes lost a burst in its first round. A node that divides a request among its ranges copies it field by
field, and left out the one that asks a fence about writes.

**Cost.** One more pass over the spans' recent writes, which the index answers, and a round trip inside the fence. A rewind of over 100,000 listed keys is
checked only just before its fence. Below cluster version 3 the client leaves the bound out. I had taken it that an older node would pass over the field, but it refuses
the request, which stopped confirmed rewinds during an upgrade. `TestRewindsFitTheClustersVersion` covers that.

**Tests.** `TestWritesUpToTheFenceCountAgainstThePreview` in `rewind`, `TestAConfirmedPlainRewindDoesLittleMoreThanItsPreview` and `TestNoBurstSlipsInBeforeAConfirmedRewindCommits` in `client`, `TestThePromptBoundsAPlainRewind` in `cmd/ebb`, and "refuses a
confirmed rewind that has outgrown its preview" in `test/console/truth.test.js`.
