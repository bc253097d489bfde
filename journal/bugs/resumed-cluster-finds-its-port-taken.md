# A test cluster that was resumed at once found its port taken

**Found by** `TestDevResumesWithoutANodeThatHasLeft`, which failed twice on a busy machine.

**Cause, by reading.** A cluster claims each port by a UDP socket. A child that another test is starting holds a copy of that socket from its fork to its exec.

**Fix.** A resumed cluster tries its ports for two seconds.
