package pb

// ErasedExpression takes the place of a Narrowing's expression, which may quote a value, once some of its keys have been erased.
const ErasedExpression = "(removed by an erasure)"
