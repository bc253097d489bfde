export { bytes, keyOf, valueBytes } from "./bytes.js";
export { Ebb, type Options, type WriteOptions } from "./client.js";
export { EbbError } from "./error.js";
export type { Transaction, TransactOptions } from "./transaction.js";
export type * from "./types.js";
