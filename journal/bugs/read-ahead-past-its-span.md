# Reading ahead past a span stopped the node

**Found by** the deep benchmark, minutes after the change that caused it. No release had it.

**How it showed.** On a cold disk, a rewind stopped its node with "SeekPrefixGE supplied with key outside of upper bound".

**Cause.** The index may name keys beyond a walk's span. An ordinary seek of one finds nothing, but Pebble fails a seek of a prefix there. No test read ahead, since the engines of tests are never slow.

**Fix.** Such keys are left out.

**Test.** `TestReadingAheadChangesNoAnswer`.
