import { isUtf8 } from "node:buffer";
import type { Bytes } from "./types.js";

/** Wraps a key or a value that is not text. */
export function bytes(data: Uint8Array): Bytes {
  return { base64: Buffer.from(data).toString("base64") };
}

/** Returns plain text as it is, and wraps anything else. */
export function readable(data: Buffer): Bytes {
  return isUtf8(data) && data.every((byte) => byte >= 0x20) ? data.toString() : bytes(data);
}

/** Returns the key of a row, a version or a change, whether or not it is text. */
export function keyOf(item: { key?: string; key_base64?: string }): Buffer {
  return item.key === undefined ? Buffer.from(item.key_base64 ?? "", "base64") : Buffer.from(item.key);
}

/** Returns the value of a row or a version, whether or not it is text, or undefined if the key is absent. */
export function valueBytes(item: { value?: string; value_base64?: string }): Buffer | undefined {
  if (item.value_base64 !== undefined) return Buffer.from(item.value_base64, "base64");
  return item.value === undefined ? undefined : Buffer.from(item.value);
}

/** Left out, each of these chooses every writer. */
const WRITERS = ["only_tags", "tag_prefixes", "only_users"];

/**
 * Returns a path with a query. An array repeats its parameter, and undefined leaves it out.
 * An empty array goes as an empty parameter, which the node refuses. So do null, and undefined for a choice of writers.
 */
export function withQuery(path: string, query: object): string {
  const pairs = Object.entries(query).flatMap(([name, given]: [string, unknown]) => {
    if (given === undefined && !WRITERS.includes(name)) return [];
    const values = [given].flat().map((value) => percentEncode(name, value ?? ""));
    return [`${name}=${values.join(`&${name}=`)}`];
  });
  return `${path}?${pairs.join("&")}`;
}

function percentEncode(name: string, value: NonNullable<unknown>): string {
  if (["string", "number", "bigint", "boolean"].includes(typeof value)) return encodeURIComponent(String(value));
  if (typeof value !== "object" || !("base64" in value)) {
    throw new TypeError(`${name} takes strings, numbers, what bytes() returns, or an array of those`);
  }
  return Buffer.from(String(value.base64), "base64").toString("hex").replace(/../g, "%$&");
}
