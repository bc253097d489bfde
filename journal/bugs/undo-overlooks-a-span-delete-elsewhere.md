# An undo may overlook a later rewind of a span delete that found no key (suspect)

**Found by** reading. It has not been run.

**How it would show.** A transaction puts a key, and deletes a span elsewhere that is empty. One rewind takes back the put, and a later one the span delete. Undoing the first brings back the put alone.

**What reading shows.** `query/switched.go` reports only keys, and the model's `tears` leaves out such span deletes too. So the undo would go ahead. It reverses nothing of the later rewind,
and every key holds what it would with the whole transaction on. But the span delete stays off, so it would not hold back a later repair of a key beneath it.

**Why it is unchanged.** A transaction's count of writes leaves out these span deletes, so an undo cannot know that it has seen only part of one. Every undo would have to ask every range.
