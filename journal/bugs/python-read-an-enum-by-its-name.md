# Python wrote an enum's member by its value, and read it by its name

**Found by** an independent test of the clients. The client of 0.4.0 did so only inside a list.

**How it showed.** With `class K(str, Enum)`, `put(K.RATE, …)` succeeded and `get(K.RATE)` found nothing. Scans, counts and feeds with such a prefix or tag were empty.

**Cause.** `urlencode` calls `str()` on its values, which gives `K.RATE`. JSON takes the value.

**Fix.** A query has a string's own bytes, and a number as JSON would write it. `add` takes a member's value too.

**Cost.** None.

**Test.** `test_member_of_an_enum_stands_for_its_value`.
