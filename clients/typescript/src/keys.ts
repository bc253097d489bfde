// Idempotency keys.
import { randomUUID } from "node:crypto";
import { EbbError } from "./error.js";

/** This marks a key whose copies are all the same, which costs the cluster less than a key of the caller's. */
export const AUTOMATIC = "ebb-auto:";
/** In a key that the client has made, this comes before the timestamps that the call's ages and dates stood for. */
const TIMES = ";ebb-times;";
/** These refusals come before anyone has looked for an earlier call with the same key. */
const BEFORE_LOOKUP = ["unavailable", "overloaded", "unauthenticated", "denied"];

/** Makes up a key. It carries some times, so that the same call with it names the same moments. */
export function newKey(times: [string, string][] = []): string {
  return AUTOMATIC + randomUUID() + (times.length > 0 ? TIMES + new URLSearchParams(times) : "");
}

/** Makes up a transaction's key. A leader that has led since that time knows it for new, and need not look it up. */
export function datedKey(seen: bigint): string {
  return `${AUTOMATIC}at:${seen}:${randomUUID()}`;
}

/** Returns what a time stands for in every call with a key. It must be a timestamp, a date, or in the key. */
export function fixedTime(key: string, time: string): string {
  const fixed = new URLSearchParams(key.split(TIMES)[1]).get(time) ?? time;
  if (/^\d{4}/.test(fixed)) return fixed;
  const message = `with an idempotency key, "${time}" would name another moment in each call; give a timestamp`;
  throw new EbbError({ code: "invalid", outcome: "not_applied", message });
}

export function checkKey(key: string): void {
  if (typeof key !== "string" || !/^[!-~]+$/.test(key)) {
    throw new TypeError("an idempotency key is a string of printable ASCII, without spaces");
  }
}

/** Runs a call, and notes its key in any error. If the caller has given the key, an earlier call with it may have applied. */
export async function usingKey<Answer>(key: string, given: boolean, call: () => Promise<Answer>): Promise<Answer> {
  checkKey(key);
  try {
    return await call();
  } catch (error) {
    if (!(error instanceof EbbError)) throw error;
    const problem = { ...error.problem }; // the calls of a batch may share one error
    if (given && BEFORE_LOOKUP.includes(problem.code) && !problem.txn) problem.outcome = "unknown";
    throw Object.assign(new EbbError(problem), { idempotencyKey: key });
  }
}
