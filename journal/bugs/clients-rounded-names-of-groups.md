# The clients rounded the names of groups

**Found by** an independent test of queries from other languages.

**How it showed.** Three customers had ids of 19 digits. TypeScript gave all three sums one name, which was none of theirs. Python did the same to long fractions.

**Cause.** The node sends a group's name as exact JSON, and the clients parsed its numbers as floats.

**Fix.** A number that would lose digits becomes a `bigint` or a string in TypeScript, and a `Decimal` in Python, at any depth. All others keep their type.
A second member with the name as text was not added, since clients would still have rounded the answers of older nodes.

**Cost.** TypeScript makes a second pass over the answer of an aggregate.

**Tests.** "the names of groups are exact", in each client.
