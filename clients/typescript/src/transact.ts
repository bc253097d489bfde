// Transaction functions: a program reads and writes as if it were alone, and is run again if it was not.
//
// Each read becomes a condition that nothing has changed it since. Before a run's result or error is returned, the cluster
// confirms them all, unless they came from one current read. A condition that has failed can never hold again, so a commit
// that was held up on its way cannot land after the run has been given up.
import { setTimeout as sleep } from "node:timers/promises";
import { bytes, keyOf, valueBytes } from "./bytes.js";
import type { Ebb, WriteOptions } from "./client.js";
import { EbbError } from "./error.js";
import { AUTOMATIC, checkKey } from "./keys.js";
import { mayPass } from "./resend.js";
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
import type { Bytes, Problem, Schemas, Txn } from "./types.js";

const LONGEST_PAUSE_MS = 200;
/** So many conditions fit one transaction, however long their keys are. */
const MOST_CONFIRMED = 2000;
/** A commit may be refused with these before its conditions are looked at. */
const REFUSALS = ["invalid", "limit", "denied", "erased"];

export interface TransactOptions extends WriteOptions {
  /** Labels the writes, in place of the client's tag. */
  tag?: string;
}

type Condition = Schemas["Condition"];
type Fetched<Value> = { value: Value; condition: Condition };
type TakeTurn = (wanted: Schemas["TurnRequest"], leftMs: number) => Promise<Schemas["Turn"]>;

const wire = (name: Name): Bytes => bytes(keyFrom(name));

/** One run's dealings with the cluster. It reads the present, which needs no right to history. */
class Attempt implements Source {
  #fetches = 0;
  readonly #values = new Map<Name, Fetched<Buffer | undefined>>();
  readonly #listings = new Map<Name, Fetched<Values>>();
  /** These and the prefixes are what the function has asked for. More may have been fetched. */
  readonly #names = new Set<Name>();
  readonly #prefixes = new Set<Name>();
  readonly #conditions = new Set<Condition>();
  /** How many of the conditions have been seen to hold together. */
  #confirmed = 0;
  #lostRead: unknown;

  constructor(
    private readonly db: Ebb,
    private readonly idempotencyKey: string | undefined,
    private readonly turn: string | undefined,
  ) {}

  async get(names: Name[]): Promise<Values> {
    const unknown = names.filter((name) => !this.#values.has(name));
    await this.#fetch(unknown, []);
    return new Map(names.map((name) => [name, this.#use(name, this.#values, this.#names)]));
  }

  async scan(prefix: Name): Promise<Values> {
    await this.#fetch([], this.#listings.has(prefix) ? [] : [prefix]);
    return this.#use(prefix, this.#listings, this.#prefixes);
  }

  async confirmSoFar(): Promise<void> {
    if (this.#fetches <= 1 || this.#conditions.size === this.#confirmed) return;
    await this.#confirm([...this.#conditions], false);
    this.#confirmed = this.#conditions.size;
  }

  keysRead(): Bytes[] {
    const listed = [...this.#prefixes].flatMap((prefix) => [...(this.#listings.get(prefix)?.value.keys() ?? [])]);
    return [...new Set([...this.#names, ...listed])].map(wire);
  }

  /** Fetches at one time all that an earlier run read. A run that only reads the same again then cannot conflict. */
  prefetch(earlier: Attempt): Promise<void> {
    return this.#fetch([...earlier.#names], [...earlier.#prefixes]).catch((error: unknown) => {
      // An error that may pass has taken a whole timeout. The run meets any other itself, if it matters.
      if (!(error instanceof EbbError) || mayPass(error)) throw error;
    });
  }

  /** Runs the function and commits. It throws Outdated if it should be run again. */
  async complete<Result>(work: TransactionFunction<Result>, tag: string | undefined): Promise<Result> {
    const [result, writes] = await run(work, this).catch(async (error: unknown) => {
      if (!this.#lostRead || error !== this.#lostRead) {
        await this.#refuseUsedKey();
        await this.#confirmReads();
      }
      throw error;
    });
    const conditions = [...this.#conditions];
    if (writes.size > 0) {
      await this.#commit(conditions, writes, tag);
    } else if (this.idempotencyKey !== undefined && conditions.length > 0) {
      await this.#confirm(conditions.slice(MOST_CONFIRMED));
      await this.#commit(conditions.slice(0, MOST_CONFIRMED), writes, tag);
    } else {
      await this.#confirmReads();
    }
    return result;
  }

  #use<Value>(name: Name, fetched: Map<Name, Fetched<Value>>, used: Set<Name>): Value {
    const { value, condition } = fetched.get(name) as Fetched<Value>;
    used.add(name);
    this.#conditions.add(condition);
    return value;
  }

  /** Reads some keys and prefixes at one time. The run's first fetch is current. */
  async #fetch(names: Name[], prefixes: Name[]): Promise<void> {
    if (names.length + prefixes.length === 0) return;
    const { rows, as_of: since } = await this.#reading(async () => {
      const keys = names.map(wire);
      if (prefixes.length > 0) {
        const key = keys.length > 0 ? keys : undefined;
        const scanned = await this.db.scanAll({ prefix: prefixes.map(wire), key, linearizable: this.#fetches === 0 });
        const listed = new Set(scanned.rows.map((row) => nameOf(keyOf(row))));
        const missing = names.filter((name) => !listed.has(name));
        if (missing.length > 0) await this.db.getMany(missing.map(wire)); // a scan leaves an erased key out, where a get fails
        return scanned;
      }
      const { versions, as_of } = await this.db.getMany(keys);
      return { rows: versions.filter((version) => version.exists), as_of };
    });
    this.#fetches++;
    const present = new Map(rows.map((row) => [nameOf(keyOf(row)), row]));
    for (const name of names) {
      const row = present.get(name);
      // The condition "absent" could fail, and later hold again.
      const condition = row ? { written: wire(name), at: row.at } : { unchanged: { key: wire(name) }, since };
      this.#values.set(name, { value: row && valueBytes(row), condition });
    }
    for (const prefix of prefixes) {
      const listed = [...present].filter(([name]) => name.startsWith(prefix));
      const value = new Map(listed.map(([name, row]) => [name, valueBytes(row)]));
      this.#listings.set(prefix, { value, condition: { unchanged: { prefix: wire(prefix) }, since } });
    }
  }

  async #commit(conditions: Condition[], writes: Writes, tag: string | undefined): Promise<void> {
    const { idempotencyKey } = this;
    const transaction: Txn = { if: conditions, then: wireWrites(writes, bytes) };
    if (tag !== undefined) transaction.tag = tag;
    if (idempotencyKey !== undefined) transaction.forget_failure = true;
    try {
      await this.#send(transaction, idempotencyKey);
    } catch (error) {
      if (!(error instanceof EbbError)) throw error;
      if (REFUSALS.includes(error.code) && error.outcome === "not_applied") await this.#confirmReads();
      throw Object.assign(error, { transaction });
    }
  }

  async #confirmReads(): Promise<void> {
    if (this.#fetches > 1) await this.#confirm([...this.#conditions]);
    else if (this.turn) await this.#confirm([...this.#conditions]).catch(() => {}); // this only ends the turn
  }

  /** Each part held from its reads until now, so all of them held when the last read ended. */
  async #confirm(conditions: Condition[], endsTurn = true): Promise<void> {
    for (let start = 0; start < conditions.length; start += MOST_CONFIRMED) {
      const part = conditions.slice(start, start + MOST_CONFIRMED);
      await this.#reading(() => this.#send({ if: part }, undefined, endsTurn));
    }
  }

  /** Throws key_reused if an earlier call has committed. A condition that never holds leaves the key unused. */
  async #refuseUsedKey(): Promise<void> {
    const [read] = [...this.#names, ...this.#prefixes];
    if (this.idempotencyKey === undefined || read === undefined) return;
    const never: Txn = { if: [{ written: wire(read), is: "less", at: "0" }], forget_failure: true };
    await this.#send(never, this.idempotencyKey, false).catch((error: unknown) => {
      if (!(error instanceof Outdated)) throw error;
    });
  }

  async #send(transaction: Txn, idempotencyKey?: string, endsTurn = true): Promise<void> {
    const turn = endsTurn && this.turn;
    try {
      await this.db.txn(turn ? { ...transaction, turn } : transaction, { idempotencyKey });
    } catch (error) {
      const code = error instanceof EbbError && error.code;
      if (code === "condition_failed") throw new Outdated();
      if (!turn || code !== "invalid") throw error;
      await this.#send(transaction, idempotencyKey, false); // a gateway of release 0.6.0 knows no turns
    }
  }

  async #reading<Answer>(read: () => Promise<Answer>): Promise<Answer> {
    try {
      return await read();
    } catch (error) {
      if (!(error instanceof EbbError)) throw error;
      const code = error.code === "unknown_outcome" ? "unavailable" : error.code;
      const failure = uncommitted({ ...error.problem, code }, this.idempotencyKey);
      this.#lostRead = mayPass(failure) ? failure : undefined;
      throw failure;
    }
  }
}

/** Returns the error of a call that has written nothing. It has not looked for an earlier call with its key. */
function uncommitted(problem: Omit<Problem, "outcome">, idempotencyKey: string | undefined): EbbError {
  const outcome = idempotencyKey === undefined ? "not_applied" : "unknown";
  return Object.assign(new EbbError({ ...problem, outcome }), { idempotencyKey });
}

/** Runs a function until it commits, or until a conflict finds the time up. After two, it queues for its keys. */
export async function transact<Result>(
  db: Ebb,
  takeTurn: TakeTurn,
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
  const conflict = (more = ""): EbbError => {
    const message = `other writers kept changing what the transaction read, for ${timeoutMs} ms${more}`;
    return uncommitted({ code: "conflict", message }, key);
  };
  let earlier: Attempt | undefined;
  let turn: string | undefined;
  for (let pause = 2, slowestMs = 0; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
    const began = performance.now();
    const attempt = new Attempt(db, key, turn);
    if (earlier) await attempt.prefetch(earlier);
    try {
      return await attempt.complete(work, options.tag);
    } catch (error) {
      if (!(error instanceof Outdated)) throw error;
    }
    slowestMs = Math.max(slowestMs, performance.now() - began);
    if (performance.now() + pause >= deadline) throw conflict();
    await sleep(Math.random() * pause);
    const keys = earlier ? attempt.keysRead() : [];
    if (keys.length > 0) {
      const wanted = { keys, needs_ms: Math.floor(slowestMs), ...(turn && { turn }) };
      const leftMs = Math.max(deadline - performance.now(), pause);
      try {
        turn = (await takeTurn(wanted, leftMs)).turn ?? turn;
      } catch (error) {
        if (!(error instanceof EbbError)) throw error;
        // A turn gives only fairness, so go on unless the wait took most of the time.
        if (deadline - performance.now() < leftMs / 2) {
          throw conflict(`, or the cluster stopped answering: no turn came (${error.message})`);
        }
      }
    }
    earlier = attempt;
  }
}
