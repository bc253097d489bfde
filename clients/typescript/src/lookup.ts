import type { Query } from "./types.js";

/** A value in a secondary index. */
export type Scalar = string | number | bigint | boolean | null;

export const BOUNDS = ["at_least", "above", "at_most", "below"] as const;

type Bound = (typeof BOUNDS)[number];

export type LookupQuery = Omit<Query<"lookup">, "index" | "equal" | Bound> & {
  [name in Bound]?: string | number | bigint;
};

/** Returns a value's JSON. `JSON.stringify` would turn some that have none into null, and find other rows. */
export function scalarText(value: Scalar): string {
  if (typeof value === "bigint") return value.toString();
  if (value === null || typeof value === "string" || typeof value === "boolean" || Number.isFinite(value))
    return JSON.stringify(value);
  throw new TypeError(`${String(value)} cannot be looked up`);
}
