# Empty or mistyped choices were misread

**Found by** an independent test of the clients, and a review of the promises.

**How it showed.** Python counted 0 rows under a `bytearray` prefix, and listed every tag's transactions for `only_tags=()`. In Go, `OnlyTag: ""` rewound every write. A query of 5,000 keys was tried until its time ran out, and reported as an outage.

**Cause.** Python left its arguments to `urlencode`, which sends each byte as a number and an empty collection as nothing. TypeScript called `String` on anything. A Go string cannot tell empty from unset. Neither client knew the limit on a URL.

**Fix.** Both clients encode only the types that they know, and refuse the rest. An empty collection is refused, and so is `None` or `undefined` for tags or users. A long URL, or a proxy's refusal for size, is the error `limit`.
`RewindPlan.OnlyTag` has the type `any`, so that an empty tag can be refused. Removing it would have broken every program that sets it.

**Cost.** A Go program that reads `plan.OnlyTag` needs a type assertion.

**Tests.** "a query is sent as it was meant, or refused", in each client, and `TestEmptyOnlyTagRewindsNothing`.
