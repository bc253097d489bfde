# A second loss took the first gap out of the report

**Found by** reading the recovery beside the features that it meets.

**How it showed.** A recovery rebuilt a range without a write, and was interrupted. The new range lost its majority too. The next run reported that nothing was lost up to a time 15 s after that write.

**Cause.** A later try replaced the earlier one's rows for the same keys, on the guess that those had never been carried out. A second loss of the meta range could take the whole record as well.

**Fix.** Replicas keep their gaps, so they now list them, and a recovery ends by adding any that no record has. Keeping every try's rows would have been shorter, but reports gaps that never came to be, and does not survive the loss of the record.

**Test.** `TestSecondLossKeepsTheFirstGapOnRecord`.
