export { bytes, keyOf, valueBytes } from "./bytes.js";
export { Ebb, type Options, type WriteOptions } from "./client.js";
export type { Draft } from "./draft.js";
export { EbbError } from "./error.js";
export type { LookupQuery, Scalar } from "./lookup.js";
export type { TransactOptions } from "./transact.js";
export type { Transaction, TransactionFunction } from "./transaction.js";
export type * from "./types.js";
