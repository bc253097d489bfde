# The settings named the always-left prefixes to any user

**Found by** an independent test of the fixes to rights.

**How it showed.** A user with rights over one tenant's keys, or none, ran `ebb settings` and saw the prefixes of every tenant's counters.

**Cause.** The answer was trimmed of pins but not of settings, which were taken for public.

**Fix.** It now has only the prefixes in which the user has some right. Asking what a rewind would leave takes the `history` or `rewind` right over some keys.

**That left the other ways in.** Such a user was still told all the prefixes by a preview, a rewind's record and a new pin, since its client had to name them in its questions.
A node now takes those in which the user has no right out of each answer, and puts them back into each question. It takes them from the settings, or from the record if the question is about a committed rewind or its undo.

| Option | Why not |
|---|---|
| Leave only the prefixes that the user knows | Each transaction that also wrote a shared counter would refuse the repair. |
| Tell the client that its list is partial, and have it ask the node to complete it | A client of 0.4.0 calls every list complete, so its previews would be refused. |

**Cost.** Two fields of a preview's question, and one reading of the settings or the record for each question of such a user. Nothing is hidden before cluster version 5, since a node of 0.4.0 would not put it back.
With `--ignore-always-leave`, such a user's client of 0.4.0 gets a preview that still leaves the hidden prefixes. A user who guesses a whole prefix can still confirm it, by asking to leave it.

**What a test of that found.** A client of 0.4.0 does not name the rewind whose transactions it lists, so it got them by today's settings, and with wrong fates if those had changed.
The node now looks for a rewind that committed just after the question's time. So a narrow user's list of a preview's transactions reads the rewinds' records, and needs the meta range.
It also found that prefixes which touch, such as `seq1` and `seq2`, are merged first, so a right in one shows both. And an undo's record told such a user `partial_leave`.

**Their fix.** The node hid whole spans, and now hides each left key over which the user has no right. So a user with a right in part of a prefix is shown that part, and only the settings give it the prefix.
Keeping the prefixes apart would not have done for records and pins, which store them merged. An undo's record now copies which of its rewind's left keys came from the settings.
It does so from cluster version 5, since a node of 0.4.0 would take its resend for another plan. Earlier undos still say `partial_leave`, as they did in 0.4.0, and name no key.

**What CI found.** A node of 0.4.0 refuses the two new fields, so the new `ebb undo` failed amid an upgrade, in `TestRollingUpgradeFromRelease4`. Below version 5 the client now asks again without them, and a node puts nothing back.

**Tests.** `TestSettingsNameOnlyTheLeftPrefixesThatAUserHasRightsIn`, `TestUnnamedRewindIsListedByWhatItLeft`, `TestANarrowUserIsNotToldOfLeftPrefixesThatTouchItsOwn` and `TestANarrowUsersRepairLeavesPrefixesThatItIsNeverToldOf`.
