import { setTimeout as sleep } from "node:timers/promises";
import { EbbError, unanswered } from "./error.js";
import type { Txn } from "./types.js";

const LONGEST_PAUSE_MS = 500;
/** A last try with less time than this would only turn a clear refusal into an unknown outcome. */
const SHORTEST_TRY_MS = 1000;

/** Reports whether another try, at another node, may do better. */
export function mayPass(error: unknown): error is EbbError {
  return error instanceof EbbError && ["unavailable", "overloaded", "unknown_outcome"].includes(error.code);
}

/**
 * Reports whether no copy of a transaction can write once its conditions have failed.
 * Either the failure is remembered with its key, or they are all of kinds that never come to hold again.
 */
export function failureIsFinal(txn: Txn): boolean {
  if (!txn.forget_failure || !txn.then?.length) return true;
  return (txn.if ?? []).every((c) => c.unchanged || ((c.at ?? "0") !== "0" && !c.is));
}

/**
 * Makes tries until one is answered or the time is up. A try is told how long is left, and whether an earlier one may have applied.
 *
 * A node's "not_applied" speaks only of the try that it refused. So once a try has been lost, the outcome of a change stays
 * unknown, unless a later answer tells of the transaction or the rewind itself. A failed condition does that only if it is `final`.
 */
export async function resend<Answer>(
  timeoutMs: number,
  changes: boolean,
  attempt: (leftMs: number, inDoubt: boolean) => Promise<Answer>,
  final = true,
): Promise<Answer> {
  const deadline = performance.now() + timeoutMs;
  let inDoubt = false;
  for (let pause = 1; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
    try {
      return await attempt(Math.max(deadline - performance.now(), Math.min(timeoutMs, SHORTEST_TRY_MS)), inDoubt);
    } catch (error) {
      if (!(error instanceof EbbError)) throw error;
      inDoubt ||= error.outcome !== "not_applied";
      if (!mayPass(error) || performance.now() + pause >= deadline) {
        if (!changes) throw error.code === "unknown_outcome" ? unanswered(error.message, false) : error;
        const told = error.problem.txn || error.problem.rewind || error.code === "key_reused";
        const settled = told && (final || error.code !== "condition_failed");
        const erasedInDoubt = error.code === "erased" && error.outcome === "unknown";
        if (!inDoubt || settled || erasedInDoubt) throw error;
        throw unanswered(`the call may or may not have been applied; its last try ended with: ${error.message}`, true);
      }
    }
    await sleep(pause * (0.5 + Math.random() / 2));
  }
}
