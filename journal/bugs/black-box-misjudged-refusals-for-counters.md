# The black-box test misjudged refusals for counters

**Found by** a run of CI.

**How it showed.** `TestUnderFaults` failed now and then with "wrong account of a rewind: refused is true". The preview had rightly been refused, since it would have set back keys that many transactions had written.

**Cause.** The checker was wrong. It had lately begun to demand a possible counter under each prefix that a refusal names. The model knows a key as `k/00049`, and the cluster as `blackbox/RUN/k/00049`.
Keys were converted and these prefixes were not, so no key of the model lay under `blackbox/`. Every refusal of a preview that the model allows, and does not demand, therefore failed the run. The simulator's keys have no such prefix.

**Wrong guess.** That the model's newly narrowed bound on such refusals, or the new refusal of two equal blocks, had parted the two. Every refused key in the record is within the bound.

**Fix.** The prefixes are converted. One that ends inside the run's own covers all the model's keys. The checker also accepts a counter as the reason for a failed rewind only if its record gives that reason, as the simulator's did.

**Cost.** None in the product.

**Test.** `TestRefusalForACounterIsJudgedUnderAnyPrefix`.
