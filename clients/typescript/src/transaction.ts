// One run of a transaction function. Where its reads come from, and what becomes of its writes, is up to the caller.
import type { Bytes, Schemas } from "./types.js";

/**
 * One run of a transaction function. Its reads include the run's own writes.
 * The run whose result or error is returned has seen one state of the database. An earlier one may have seen several.
 * After a read has failed the run writes nothing, even if the function catches the error.
 */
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

export type TransactionFunction<Result> = (tx: Transaction) => Result | Promise<Result>;

type Data = string | Uint8Array;
/** A key's bytes as the characters of a string, which a Map can compare and which sorts as the key does. */
export type Name = string;
/** For each key, a value to put, an amount to add, or undefined to delete. */
export type Writes = Map<Name, Write>;
type Write = Buffer | bigint | undefined;
export type Values = Map<Name, Buffer | undefined>;

/** Ends a run of a function whose reads have changed. */
export class Outdated extends Error {
  override readonly message = "what the transaction read has changed, so its function will be run again";
}

/** The reads of one run, which are made one at a time. One that finds the earlier ones changed may throw Outdated. */
export interface Source {
  get(names: Name[]): Promise<Values>;
  scan(prefix: Name): Promise<Values>;
  /** Throws Outdated unless the reads so far show one state. A source that reads one snapshot needs none. */
  confirmSoFar?(): Promise<void>;
}

/** A run's reads are confirmed after so many, and whenever their number has doubled since. */
const FIRST_CONFIRMED = 32;

function copyOf(data: Data): Buffer {
  // Buffer.from() would take an array of objects too, and make zeros of them.
  if (typeof data === "string" || data instanceof Uint8Array) return Buffer.from(data);
  throw new TypeError("a key or a value is a string or a Uint8Array");
}

export const nameOf = (key: Data): Name => copyOf(key).toString("latin1");
export const keyFrom = (name: Name): Buffer => Buffer.from(name, "latin1");

const fits = (number: bigint): boolean => BigInt.asIntN(64, number) === number;

/** Adds as a node does, and refuses what it would. */
function sum(name: Name, value: Buffer | undefined, amount: bigint): Buffer {
  const digits = value?.toString() ?? "0";
  if (!/^[-+]?[0-9]+$/.test(digits) || !fits(BigInt(digits))) {
    throw new TypeError(
      `the value of ${keyFrom(name)} is not a whole number of 64 bits, so nothing can be added to it`,
    );
  }
  if (!fits(amount) || !fits(BigInt(digits) + amount)) {
    throw new RangeError(`adding ${amount} to ${keyFrom(name)} would overflow 64 bits`);
  }
  return Buffer.from(`${BigInt(digits) + amount}`);
}

/** Returns what a key holds after some writes, in a buffer that the caller may change. */
export function withWrite(writes: Writes, name: Name, stored: Buffer | undefined): Buffer | undefined {
  const write = writes.has(name) ? writes.get(name) : stored;
  return typeof write === "bigint" ? sum(name, stored, write) : write && Buffer.from(write);
}

/** Returns the one write that stands for a key's earlier ones and a later one. */
export function merged(writes: Writes, name: Name, later: Write): Write {
  const earlier = writes.has(name) ? writes.get(name) : 0n;
  if (typeof later !== "bigint") return later;
  return typeof earlier === "bigint" ? earlier + later : sum(name, earlier, later);
}

export function wireWrites(writes: Writes, encode: (data: Buffer) => Bytes): Schemas["Write"][] {
  return [...writes].map(([name, write]) => {
    const key = encode(keyFrom(name));
    if (write === undefined) return { delete: key };
    return typeof write === "bigint" ? { add: key, amount: `${write}` } : { put: key, value: encode(write) };
  });
}

class Run implements Transaction {
  readonly writes: Writes = new Map();
  /** The error of the first read that failed. */
  failure?: unknown;
  /** How many reads have not been answered. */
  pending = 0;
  readonly #source: Source;
  readonly #read: Values = new Map();
  /** Reads take turns, so that each knows what those before it have fetched. */
  #reading: Promise<unknown> = Promise.resolve();
  #ended = false;
  #reads = 0;
  #confirmAt = FIRST_CONFIRMED;

  constructor(source: Source) {
    this.#source = source;
  }

  get(key: Data): Promise<Buffer | undefined> {
    return handled(this.getMany([key]).then(([value]) => value));
  }

  getMany(keys: Data[]): Promise<(Buffer | undefined)[]> {
    const names = keys.map(nameOf);
    const writes = new Map(names.filter((name) => this.writes.has(name)).map((name) => [name, this.writes.get(name)]));
    const needed = (name: Name) => !this.#read.has(name) && (!writes.has(name) || typeof writes.get(name) === "bigint");
    const values = this.#inTurn(names.length, async () => {
      const unknown = [...new Set(names)].filter(needed);
      return unknown.length > 0 ? this.#source.get(unknown) : new Map();
    });
    return handled(values.then(() => names.map((name) => withWrite(writes, name, this.#read.get(name)))));
  }

  scan(prefix: Data): Promise<[Buffer, Buffer][]> {
    const start = nameOf(prefix);
    const writes = new Map([...this.writes].filter(([name]) => name.startsWith(start)));
    const listed = this.#inTurn(1, () => this.#source.scan(start)).then((rows) =>
      [...new Set([...rows.keys(), ...writes.keys()])].sort().flatMap((name): [Buffer, Buffer][] => {
        const value = withWrite(writes, name, rows.get(name));
        return value === undefined ? [] : [[keyFrom(name), value]];
      }),
    );
    return handled(listed);
  }

  put(key: Data, value: Data): void {
    this.#write(nameOf(key), copyOf(value));
  }

  delete(key: Data): void {
    this.#write(nameOf(key), undefined);
  }

  add(key: Data, amount: bigint): void {
    if (typeof amount !== "bigint") throw new TypeError("an amount is a bigint");
    this.#write(nameOf(key), amount);
  }

  /** Takes no more reads or writes, and waits for the reads under way, which may yet find a conflict. */
  async end(): Promise<void> {
    this.#ended = true;
    await this.#reading;
  }

  #checkRunning(): void {
    if (!this.#ended) return;
    const error = new TypeError("the transaction function has returned; await all that it does");
    this.failure ??= error; // if the commit has not been sent yet, it would lack this part
    throw error;
  }

  #write(name: Name, write: Write): void {
    this.#checkRunning();
    this.writes.set(name, merged(this.writes, name, write));
  }

  /** A function may loop for ever on a mixed state, even on keys that it has read already. */
  async #count(reads: number): Promise<void> {
    if (this.#reads >= this.#confirmAt) {
      await this.#source.confirmSoFar?.();
      this.#confirmAt = 2 * this.#reads;
    }
    this.#reads += reads;
  }

  #inTurn(reads: number, read: () => Promise<Values>): Promise<Values> {
    this.#checkRunning();
    this.pending++;
    const answer = this.#reading.then(async () => {
      try {
        if (this.failure) throw this.failure;
        await this.#count(reads);
        const values = await read();
        for (const [name, value] of values) this.#read.set(name, value);
        return values;
      } finally {
        this.pending--;
      }
    });
    this.#reading = answer.catch((error: unknown) => {
      this.failure ??= error;
    });
    return answer;
  }
}

/** A function may start two reads and await them in turn. A conflict fails both, and the second must not end the process. */
function handled<Answer>(promise: Promise<Answer>): Promise<Answer> {
  promise.catch(() => {});
  return promise;
}

/** Runs a function once, and returns its result and its writes. It throws Outdated if it should be run again. */
export async function run<Result>(work: TransactionFunction<Result>, source: Source): Promise<[Result, Writes]> {
  const tx = new Run(source);
  let result: Result;
  try {
    result = await work(tx);
  } catch (error) {
    await tx.end();
    throw tx.failure instanceof Outdated ? tx.failure : error; // the error may only follow from the conflict
  }
  const unawaited = tx.pending > 0;
  await tx.end();
  if (tx.failure) throw tx.failure;
  if (unawaited) throw new TypeError("the transaction function has returned before its reads; await all that it does");
  return [result, tx.writes];
}
