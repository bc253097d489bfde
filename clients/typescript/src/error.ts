import type { Problem, Txn } from "./types.js";

/** Every failure of a call. */
export class EbbError extends Error {
  override readonly name = "EbbError";
  readonly code: Problem["code"];
  /** After "not_applied" the call has changed nothing. After "unknown" it may have, or may yet. */
  readonly outcome: Problem["outcome"];
  /** The key of a transaction or a rewind. To learn an unknown outcome, make the same call again with it. */
  idempotencyKey?: string;
  /** The commit that transact() sent. To learn its unknown outcome, give it to txn() with the key. */
  transaction?: Txn;

  constructor(readonly problem: Problem) {
    super(problem.message);
    this.code = problem.code;
    this.outcome = problem.outcome;
  }
}

/** The error of a request that got no answer. */
export function unanswered(message: string, mayHaveArrived: boolean): EbbError {
  return mayHaveArrived
    ? new EbbError({ code: "unknown_outcome", outcome: "unknown", message })
    : new EbbError({ code: "unavailable", outcome: "not_applied", message });
}
