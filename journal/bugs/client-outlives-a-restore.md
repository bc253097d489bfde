# After every folder was put back from a copy, a running Go client failed for good

**Found by** an independent model's test of the operator's tools.

**How it showed.** A cluster of three was copied while stopped, grew to six, and was put back. New clients worked. One that had run throughout went on asking nodes that no longer existed.

**Cause.** A client takes only routes that are newer than its own, and the restored cluster's were older.

**Fix.** A route that has found no leader for 400 rounds, which is ten seconds or more, gives way to whatever a lookup says. A wrong route costs a refusal and never
an answer, so this is safe beside a range that is merely down. Nodes do not do it: they are restored too, and some of their checks rest on knowing the newest members.
Forgetting the whole directory was the other way. It would throw away, beside one dead range, the routes that a client lives on while the meta range is down.

**Test.** `TestAClientOutlivesARestoreOfEveryFolder`, for a moved range and a moved meta range. I also had the addresses give way, and took that out: a changed address was already served, through a relay.
