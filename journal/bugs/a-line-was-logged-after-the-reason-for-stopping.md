# A node logged a line after its reason for stopping

**Found by** `TestWrongFolder`, in about 3 runs of 100 on a busy machine.

**How it showed.** A node that was started on another cluster's folder refused it rightly. But the last line of its log was "listening", and an operator looks for the reason there.

**Cause.** The task that found the fault logged it and then waited for the log to be written. Every other task ran on until the exit, and could still log. A full log queue could also drop the reason itself.

**Fix.** The reason ends the log: the queue takes it however full it is, and nothing afterwards.

**Test.** `TestNothingFollowsTheLastLine`.
