# A check that lagged missed its next freeze

**Found by** reading the code, and then the simulator.

**How it showed.** A writer was frozen and released while its check was behind. It went on breaking the check, and those breaks counted towards no freeze.

**Cause.** Breaks from before a writer's last freeze must not count again. The test was of an interval's first break, so an interval that reached across the freeze was dropped whole. The same held for one across a new declaration.

**Fix.** An interval ends at each of those moments. The test then found a second cause: a freeze that had ended before the check noted it was dated to that noting, which excused every break in between. It is now dated to its record.

**Tests.** `TestCheckThatLagsCountsTheBreaksAfterAFreeze`.
