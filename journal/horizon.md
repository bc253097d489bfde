# The horizon, pins and clocks that jump

**Problem.** History below the horizon may be collected unless a pin holds it. A pin and the horizon must not race. And
if every wall clock jumps two days ahead, cluster time follows, so "now minus retention" would erase the whole window
and every expiring pin in one step.

**Racing.** A pin's transaction has the condition `horizon < at + 1`, on the record's big-endian value. The plainer condition,
that the record is unchanged, is as safe, but the horizon moves every second, and a rewind's large transaction would have
to be sent again each time it lost. A pin below the horizon must be covered by other pins, and depends on those instead.
Every consistent reading in which the horizon has passed a pin therefore contains the pin. That is why nodes take the
policy only whole, and why an old policy from disk is still safe.

It gives right values, but it let a restarted node serve, in its first moments, times that had expired while it was down. Such a read now waits for a fresh policy. After two seconds without one
it is served, since the meta range may be down and the window standing still. Refusing would have made history unreadable in the very outage that keeps it.

**Jumps.** The horizon moves at most twice as fast as the leader's monotonic clock. For pins there were three candidates:

| Rule | Flaw |
|---|---|
| The leader times each pin on its own monotonic clock | Each change of leader starts a three-day pin afresh. |
| A second record, paced time, follows now under the same speed limit; a pin goes when that passes its expiry | After a jump of a day, the 30 s pin of a dead scan lasts half a day. |
| The same, but each pin stores paced time plus its lifetime, and both deadlines must pass | A jump can halve what is left of a pin's life. |

The third is built. The first two were rejected on paper.

**A side effect.** To the horizon, a cluster that was stopped for a weekend looks like a jump. It keeps the extra history,
readable, and catches up over as long again. After an outage that is what one wants, and status says so if it is much.

**Wide pins.** Every node holds every pin, and a rewind may have 100,000 spans. A pin is widened to at most 256, which can
only keep more. Below the horizon the widening is clipped to what other pins have kept.

**Measured.** With 30 s of retention and 117 MiB of overwrites a minute, a node's peak disk use in each of ten minutes was 323, 529,
438, 432, 487, 486, 446, 437, 529 and 462 MiB, of which up to 256 MiB is the Raft log. The pin of a killed export went 27 s after its owner,
and its history 2 s later.

**Leaders that do not last.** A leader counted time only at its first tick, a second into its term, so under thirteen short-lived leaders the horizon did not move at all.
Nothing was lost by that, but nothing was collected. A leader now ticks at 50 ms and whenever its term has doubled, up to once a second. It therefore counts at least half of
any term, and the horizon's top speed of two makes up the rest.

**A time found at the edge.** A start without a time goes back to just before its tag's first write, which may be at the window's very edge. Some seeds were once refused there as too old,
and stopped failing before anyone had traced them. Built at their old commits, seeds 244473, 248431 and 250173 all show the search dropping its pin before the job took its own, with the horizon already past
the time found. Holding the pin until the job is recorded had mended that. The same refusal remained where the pin took over a second to grant, since the search then went on without one.
A start needs the meta range anyway, so it now waits for its pin. A preview still goes on without.

## Reads that are answered past the retention

An independent test under faults, with a retention of 6 s, counted five gets that were answered over 5 s outside it. Its checker had compared each with the key's history, as it does every get, and found none wrong.

To find the cause, three nodes with that retention were given overwrites of five keys, and gets as of those puts' timestamps. Each fault lasted 15 s, and was watched for 30 s more.

| Fault | Answered | Wrong | Furthest past the retention | Last answer over 1 s past it |
|---|---|---|---|---|
| None | 3,812 | 0 | 0 s | |
| One node killed | 907 | 0 | 0 s | |
| Two killed | 573 | 0 | 16.0 s | 16.2 s after their return |
| All killed | 923 | 0 | 15.8 s | 16.0 s after their return |

So such answers are right, and only late to be refused. The window stands still while the meta range is down, and then takes as long again to catch up, as the manual says.
A replica checks each read against its own threshold of collection first, whatever the window is. Nothing was changed.
