// Transaction functions: a program reads and writes as if it were alone, and is run again if it was not.
import { setTimeout as sleep } from "node:timers/promises";
import { bytes, keyOf, valueBytes } from "./bytes.js";
import type { Ebb, WriteOptions } from "./client.js";
import { EbbError } from "./error.js";
import { AUTOMATIC, checkKey } from "./keys.js";
import {
  keyFrom,
  type Name,
  nameOf,
  Outdated,
  run,
  type Source,
  type TransactionFunction,
  type Values,
  type Writes,
  wireWrites,
} from "./transaction.js";
import type { Problem, Schemas, Txn, TxnResult } from "./types.js";

const LONGEST_PAUSE_MS = 200;

const earlier = (a: bigint, b: bigint): bigint => (a < b ? a : b);
const later = (a: bigint, b: bigint): bigint => (a > b ? a : b);

export interface TransactOptions extends WriteOptions {
  /** Labels the writes, in place of the client's tag. */
  tag?: string;
}

/** Reads the present, which needs no right to history, and makes each read a condition of the commit. */
class Attempt implements Source {
  readonly #conditions: Schemas["Condition"][] = [];
  /** The first and last timestamps at which all the conditions are known to have held. */
  #held: [bigint, bigint] | undefined;

  constructor(
    private readonly db: Ebb,
    private readonly idempotencyKey: string | undefined,
  ) {}

  get(names: Name[]): Promise<Values> {
    return this.#reading(async () => {
      const { as_of, versions } = await this.db.getMany(names.map((name) => bytes(keyFrom(name))));
      for (const version of versions) {
        this.#conditions.push({ written: bytes(keyOf(version)), at: version.exists ? version.at : "0" });
      }
      // A time of 0 may stand for a deletion that has been collected, so it says nothing of earlier moments.
      const readAt = BigInt(as_of);
      await this.#fit(versions.map(({ at }) => BigInt(at) || readAt).reduce(later), readAt);
      return new Map(versions.map((version) => [nameOf(keyOf(version)), valueBytes(version)]));
    });
  }

  scan(prefix: Name): Promise<Values> {
    return this.#reading(async () => {
      const span = { prefix: bytes(keyFrom(prefix)) };
      // A run that writes nothing may never be confirmed, so its first read must be current.
      const { rows, as_of: since } = await this.db.scanAll({ ...span, linearizable: !this.#held });
      this.#conditions.push({ unchanged: span, since });
      await this.#fit(BigInt(since), BigInt(since));
      return new Map(rows.map((row) => [nameOf(keyOf(row)), valueBytes(row)]));
    });
  }

  async commit(writes: Writes, tag: string | undefined): Promise<void> {
    const { idempotencyKey } = this;
    const once = idempotencyKey !== undefined;
    if (writes.size === 0 && !(once && this.#conditions.length > 0)) return;
    const txn = { if: this.#conditions, then: wireWrites(writes, bytes), ...(tag === undefined ? {} : { tag }) };
    await (once ? this.#send({ ...txn, forget_failure: true }, { idempotencyKey }) : this.#send(txn));
  }

  /**
   * Takes in a read that held from one timestamp to another. If the others share none of those, it confirms them all.
   * A get is made beneath any write that is still under way, so a later one may have an earlier timestamp.
   */
  async #fit(first: bigint, last: bigint): Promise<void> {
    this.#held = this.#held ? [later(first, this.#held[0]), earlier(last, this.#held[1])] : [first, last];
    if (this.#held[0] <= this.#held[1]) return;
    const at = BigInt((await this.#send({ if: this.#conditions })).at);
    this.#held = [at, at];
  }

  async #send(transaction: Txn, options?: WriteOptions): Promise<TxnResult> {
    try {
      return await this.db.txn(transaction, options);
    } catch (error) {
      if (!(error instanceof EbbError)) throw error;
      throw error.code === "condition_failed" ? new Outdated() : Object.assign(error, { transaction });
    }
  }

  async #reading(read: () => Promise<Values>): Promise<Values> {
    try {
      return await read();
    } catch (error) {
      if (!(error instanceof EbbError)) throw error;
      const code = error.code === "unknown_outcome" ? "unavailable" : error.code;
      throw uncommitted({ ...error.problem, code }, this.idempotencyKey);
    }
  }
}

/** Returns the error of a call that has written nothing. It has not looked for an earlier call with its key. */
function uncommitted(problem: Omit<Problem, "outcome">, idempotencyKey: string | undefined): EbbError {
  const outcome = idempotencyKey === undefined ? "not_applied" : "unknown";
  return Object.assign(new EbbError({ ...problem, outcome }), { idempotencyKey });
}

/** Runs a function until it commits, or until a conflict finds the time up. */
export async function transact<Result>(
  db: Ebb,
  work: TransactionFunction<Result>,
  options: TransactOptions,
  timeoutMs: number,
): Promise<Result> {
  const key = options.idempotencyKey ?? undefined;
  if (key !== undefined) checkKey(key);
  // Such a key counts only beside the same first written key.
  if (key?.startsWith(AUTOMATIC)) {
    throw new TypeError("that key serves only the very same transaction; give the error's transaction to txn()");
  }
  const deadline = performance.now() + timeoutMs;
  for (let pause = 2; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
    try {
      const attempt = new Attempt(db, key);
      const [result, writes] = await run(work, attempt);
      await attempt.commit(writes, options.tag);
      return result;
    } catch (error) {
      if (!(error instanceof Outdated)) throw error;
    }
    if (performance.now() + pause >= deadline) {
      const message = `other writers kept changing what the transaction read, for ${timeoutMs} ms`;
      throw uncommitted({ code: "conflict", message }, key);
    }
    await sleep(Math.random() * pause);
  }
}
