# Compiling an expression could take a node's time or memory

**Found by** looking for work that happens before the first row, where the meter starts. Anyone who may read could cause it.

| Expression | Cost to compile, on a crowded machine |
|---|---|
| `[1]` and then `.map(l,{l:l})` 14 times | 2.3 s |
| The same 17 times, in 224 bytes | 21 s, and twice that for each more |
| 240 nested lists | 1 s, and `map` can chain them |
| `matches` with `(.?){1000}` 700 times | 1.5 s and 126 MB, which the cache kept, for each of 256 expressions |

**Cause.** CEL's checker spells types out, and cannot be interrupted. Go's own limit on a pattern is 128 MB.

**Fix.** The tree that is checked has `dyn` around whatever goes into a list, a map, an optional or a type, so types do not nest. A limit on the tree's depth would not have done, since `map` adds up the depths of its bodies.
Patterns are sized from their syntax before they are compiled, and bounded. The cache is also bounded by the bytes of its sources.
Two calls that ran nearly free are now charged: a lookup by a long name, and a time zone, whose file is read each time.

**Tests.** `TestDeepTypesAreCompiled`, `TestBadExpressionsAreRefused` and `TestCostlyExpressionsAreRefused`.
