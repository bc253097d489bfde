// Transaction functions: a program reads and writes as if it were alone, and is run again if it was not.
import { setTimeout as sleep } from "node:timers/promises";
import { bytes, keyOf, valueBytes } from "./bytes.js";
import type { Ebb, WriteOptions } from "./client.js";
import { EbbError } from "./error.js";
import type { Schemas, Txn, TxnResult } from "./types.js";

const LONGEST_PAUSE_MS = 200;

export interface TransactOptions extends WriteOptions {
  /** Labels the writes, in place of the client's tag. */
  tag?: string;
}

/** One run of a transaction function. Its reads show one state of the database, with the run's own writes. */
export interface Transaction {
  /** Returns a key's value, or undefined if it is absent. The commit depends on that. */
  get(key: Data): Promise<Buffer | undefined>;
  /** Returns the values of several keys, with one call. */
  getMany(keys: Data[]): Promise<(Buffer | undefined)[]>;
  /** Returns the keys that have a prefix, with their values. The commit depends on all of them, and on any new one. */
  scan(prefix: Data): Promise<[key: Buffer, value: Buffer][]>;
  put(key: Data, value: Data): void;
  delete(key: Data): void;
  /** Adds to a key's number. Unless the function also reads the key, other writers of it cause no new run. */
  add(key: Data, amount: bigint): void;
}

type Data = string | Uint8Array;
/** A key's bytes as the characters of a string, which a Map can compare and which sorts as the key does. */
type Name = string;
/** A value to put, an amount to add, or undefined to delete. */
type Write = Buffer | bigint | undefined;

const nameOf = (key: Data): Name => Buffer.from(key).toString("latin1");
const keyFrom = (name: Name): Buffer => Buffer.from(name, "latin1");

function sum(name: Name, value: Buffer | undefined, amount: bigint): Buffer {
  const digits = value?.toString() ?? "0";
  if (!/^-?[0-9]+$/.test(digits)) {
    throw new TypeError(`the value of ${keyFrom(name)} is not a whole number, so nothing can be added to it`);
  }
  return Buffer.from(`${BigInt(digits) + amount}`);
}

function wireWrite([name, write]: [Name, Write]): Schemas["Write"] {
  const key = bytes(keyFrom(name));
  if (write === undefined) return { delete: key };
  return typeof write === "bigint" ? { add: key, amount: `${write}` } : { put: key, value: bytes(write) };
}

class Run implements Transaction {
  /** Is set once the reads are known to have changed. */
  conflict?: EbbError;
  readonly #db: Ebb;
  readonly #read = new Map<Name, Buffer | undefined>();
  readonly #conditions: Schemas["Condition"][] = [];
  /** A timestamp at which all the conditions held. */
  #heldAt = 0n;
  readonly #writes = new Map<Name, Write>();
  /** Reads take turns, since each is checked against those before it. */
  #reading: Promise<unknown> = Promise.resolve();
  #ended = false;

  constructor(db: Ebb) {
    this.#db = db;
  }

  async get(key: Data): Promise<Buffer | undefined> {
    return (await this.getMany([key]))[0];
  }

  getMany(keys: Data[]): Promise<(Buffer | undefined)[]> {
    const names = keys.map(nameOf);
    const writes = new Map(
      names.filter((name) => this.#writes.has(name)).map((name) => [name, this.#writes.get(name)]),
    );
    return this.#inTurn(async () => {
      const needed = (name: Name) =>
        !this.#read.has(name) && (!writes.has(name) || typeof writes.get(name) === "bigint");
      await this.#fetch([...new Set(names)].filter(needed));
      return names.map((name) => withWrite(writes, name, this.#read.get(name)));
    });
  }

  scan(prefix: Data): Promise<[Buffer, Buffer][]> {
    const [start, span] = [nameOf(prefix), { prefix: bytes(Buffer.from(prefix)) }];
    const writes = new Map([...this.#writes].filter(([name]) => name.startsWith(start)));
    return this.#inTurn(async () => {
      const [since, rows] = [await this.#db.timestamp(), new Map<Name, Buffer | undefined>()];
      for await (const row of this.#db.scan(span)) rows.set(nameOf(keyOf(row)), valueBytes(row));
      for (const [name, value] of rows) this.#read.set(name, value);
      this.#conditions.push({ unchanged: span, since });
      if (this.#heldAt) await this.#confirm();
      this.#heldAt ||= BigInt(since);
      return [...new Set([...rows.keys(), ...writes.keys()])].sort().flatMap((name): [Buffer, Buffer][] => {
        const value = withWrite(writes, name, rows.get(name));
        return value === undefined ? [] : [[keyFrom(name), value]];
      });
    });
  }

  put(key: Data, value: Data): void {
    this.#write(nameOf(key), Buffer.from(value));
  }

  delete(key: Data): void {
    this.#write(nameOf(key), undefined);
  }

  add(key: Data, amount: bigint): void {
    if (typeof amount !== "bigint") throw new TypeError("an amount is a bigint");
    const name = nameOf(key);
    const earlier = this.#writes.has(name) ? this.#writes.get(name) : 0n;
    this.#write(name, typeof earlier === "bigint" ? earlier + amount : sum(name, earlier, amount));
  }

  /** Takes no more reads or writes, and waits for the reads under way, which may yet find a conflict. */
  async end(): Promise<void> {
    this.#ended = true;
    await this.#reading;
  }

  async commit({ tag, idempotencyKey }: TransactOptions): Promise<void> {
    const once = idempotencyKey !== undefined;
    if (this.#writes.size === 0 && !(once && this.#conditions.length > 0)) return;
    const txn = { if: this.#conditions, then: [...this.#writes].map(wireWrite), ...(tag === undefined ? {} : { tag }) };
    await (once ? this.#send({ ...txn, forget_failure: true }, { idempotencyKey }) : this.#send(txn));
  }

  #checkRunning(): void {
    if (this.#ended) throw new TypeError("the transaction function has returned; await all that it does");
  }

  #write(name: Name, write: Write): void {
    this.#checkRunning();
    this.#writes.set(name, write);
  }

  #inTurn<Answer>(read: () => Promise<Answer>): Promise<Answer> {
    this.#checkRunning();
    const answer = this.#reading.then(() => (this.conflict ? Promise.reject(this.conflict) : read()));
    this.#reading = answer.catch(() => {});
    return answer;
  }

  async #fetch(names: Name[]): Promise<void> {
    if (names.length === 0) return;
    const { as_of, versions } = await this.#db.getMany(names.map((name) => bytes(keyFrom(name))));
    this.#heldAt ||= BigInt(as_of);
    for (const version of versions) {
      this.#read.set(nameOf(keyOf(version)), valueBytes(version));
      this.#conditions.push({ written: bytes(keyOf(version)), at: version.exists ? version.at : "0" });
    }
    if (versions.some((version) => BigInt(version.at) > this.#heldAt)) await this.#confirm();
  }

  /** Makes sure that the reads so far fit together, now that one is newer than the others. */
  async #confirm(): Promise<void> {
    this.#heldAt = BigInt((await this.#send({ if: this.#conditions })).at);
  }

  async #send(txn: Txn, options?: WriteOptions): Promise<TxnResult> {
    try {
      return await this.#db.txn(txn, options);
    } catch (error) {
      if (error instanceof EbbError && error.code === "condition_failed") this.conflict = error;
      throw error;
    }
  }
}

function withWrite(writes: Map<Name, Write>, name: Name, stored: Buffer | undefined): Buffer | undefined {
  const write = writes.has(name) ? writes.get(name) : stored;
  return typeof write === "bigint" ? sum(name, stored, write) : write;
}

/** Runs a function until it commits, or until a conflict finds the time up. */
export async function transact<Result>(
  db: Ebb,
  work: (tx: Transaction) => Result | Promise<Result>,
  options: TransactOptions,
  timeoutMs: number,
): Promise<Result> {
  const deadline = performance.now() + timeoutMs;
  for (let pause = 2; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
    const run = new Run(db);
    try {
      const result = await Promise.resolve(run)
        .then(work)
        .finally(() => run.end());
      if (!run.conflict) {
        await run.commit(options);
        return result;
      }
    } catch (error) {
      if (!run.conflict) throw error; // or else the error may only follow from the conflict
    }
    if (performance.now() + pause >= deadline) {
      const message = `other writers kept changing what the transaction read, for ${timeoutMs} ms`;
      throw new EbbError({ code: "conflict", outcome: "not_applied", message });
    }
    await sleep(Math.random() * pause);
  }
}
