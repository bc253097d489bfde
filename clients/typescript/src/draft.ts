// Drafts: transaction functions are run without committing, and their reads and writes become a fix.
import { rename, writeFile } from "node:fs/promises";
import { bytes, keyOf, readable, valueBytes } from "./bytes.js";
import type { Ebb } from "./client.js";
import { EbbError } from "./error.js";
import {
  keyFrom,
  merged,
  type Name,
  nameOf,
  Outdated,
  run,
  type Source,
  type TransactionFunction,
  type Values,
  type Writes,
  wireWrites,
  withWrite,
} from "./transaction.js";
import type { FixPlan, Problem, Rewind, Schemas, Timestamp } from "./types.js";

/** A piece of an upload has at most so many characters, or else one transaction. */
const PIECE = 2 << 20;
/** So many fixes in a row may commit nothing. */
const MOST_IDLE = 3;

/** What a draft's transactions make of each key that they write. */
class Overlay {
  count = 0;
  readonly writes: Writes = new Map();
  /** The position of the last transaction that wrote each key. */
  readonly writer = new Map<Name, number>();
  readonly #sorted: Name[] = [];

  append(writes: Writes): void {
    for (const [name, write] of [...writes].map(([name, later]) => [name, merged(this.writes, name, later)] as const)) {
      if (!this.writer.has(name)) this.#sorted.splice(this.#seek(name), 0, name);
      this.writes.set(name, write);
      this.writer.set(name, this.count);
    }
    this.count++;
  }

  within(prefix: Name): Name[] {
    return this.#sorted.slice(this.#seek(prefix), this.#seek(`${prefix}\u0100`)); // which is above every byte
  }

  /** Returns how many keys sort before a name. */
  #seek(name: Name): number {
    let [low, high] = [0, this.#sorted.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      [low, high] = (this.#sorted[middle] as Name) < name ? [middle + 1, high] : [low, middle];
    }
    return low;
  }
}

/** Reads as of one time, with the writes of the transactions that had been drafted when it was made. */
class Snapshot implements Source {
  /** What the first read asked for. */
  opening?: Name[];
  readonly #position: number;
  #at?: Timestamp;
  readonly #names: Name[] = [];
  readonly #prefixes: Name[] = [];

  constructor(
    private readonly db: Ebb,
    private readonly overlay: Overlay,
  ) {
    this.#position = overlay.count;
  }

  async get(names: Name[]): Promise<Values> {
    const keys = names.map((name) => bytes(keyFrom(name)));
    const { as_of, versions } = await this.db.getMany(keys, this.#at);
    this.#at = as_of;
    this.opening ??= names;
    this.#names.push(...names);
    return this.#overlaid(new Map(versions.map((version) => [nameOf(keyOf(version)), valueBytes(version)])), names);
  }

  async scan(prefix: Name): Promise<Values> {
    const rows: Values = new Map();
    for await (const row of this.db.scan({ prefix: bytes(keyFrom(prefix)), as_of: await this.#time() })) {
      rows.set(nameOf(keyOf(row)), valueBytes(row));
    }
    this.opening ??= [prefix];
    this.#prefixes.push(prefix);
    return this.#overlaid(rows, this.overlay.within(prefix));
  }

  /** Ends the run if another has meanwhile drafted a write to something that it read. */
  check(): void {
    if (this.overlay.count === this.#position) return;
    const names = [...this.#names, ...this.#prefixes.flatMap((prefix) => this.overlay.within(prefix))];
    if (names.some((name) => (this.overlay.writer.get(name) ?? -1) >= this.#position)) throw new Outdated();
  }

  async line(writes: Writes): Promise<string> {
    const reads = this.#names.map((name) => readable(keyFrom(name)));
    const spans = this.#prefixes.map((prefix) => ({ prefix: readable(keyFrom(prefix)) }));
    return JSON.stringify({
      read_at: await this.#time(),
      reads: reads.length > 0 ? reads : undefined,
      read_spans: spans.length > 0 ? spans : undefined,
      writes: wireWrites(writes, readable),
    } satisfies Schemas["DraftTransaction"]);
  }

  #overlaid(stored: Values, drafted: Name[]): Values {
    this.check();
    for (const name of drafted) stored.set(name, withWrite(this.overlay.writes, name, stored.get(name)));
    return stored;
  }

  async #time(): Promise<Timestamp> {
    this.#at ??= await this.db.timestamp();
    return this.#at;
  }
}

interface Drafted {
  work: TransactionFunction<unknown>;
  /** The keys that the function asked for before it knew anything, so every run must ask for the same. */
  opening: string;
  line: string;
}

/**
 * Collects transactions without committing them, so that they can be previewed, committed and undone as a fix.
 *
 * Each reads from one snapshot, and sees the writes of those drafted before it. It commits only if no key that it
 * read, put or deleted has been written since, other than by the draft. Several functions may be drafted at once.
 */
export class Draft {
  /** The records of the fixes that commit() has finished, even if it then threw. */
  readonly fixes: Rewind[] = [];
  readonly #db: Ebb;
  readonly #post: <Answer>(path: string, body: object) => Promise<Answer>;
  readonly #overlay = new Overlay();
  readonly #drafted: Drafted[] = [];
  #sealed = false;
  #id?: string;
  #rest?: Draft;
  #unsettled: { plan: Schemas["FixRequest"]; options: { idempotencyKey: string } } | undefined;

  /** Ebb.draft() makes one. */
  constructor(db: Ebb, post: <Answer>(path: string, body: object) => Promise<Answer>) {
    this.#db = db;
    this.#post = post;
  }

  /** How many transactions it has. */
  get size(): number {
    return this.#drafted.length;
  }

  /**
   * Drafts what Ebb.transact() would commit. If the function throws or writes nothing, nothing is added.
   * rest() and commit() may run it again much later.
   */
  transact<Result>(work: TransactionFunction<Result>): Promise<Result> {
    return this.#transact(work);
  }

  /** Writes the file that `ebb fix --apply` reads. */
  async save(path: string): Promise<void> {
    const partial = `${path}.partial`; // half a draft must not look like a whole one
    const lines = this.#pieces().map((piece) => `${piece.join("\n")}\n`);
    await writeFile(partial, lines);
    await rename(partial, path);
  }

  /** Stores the draft on the cluster, and returns the plan for Ebb.previewFix() or Ebb.fix(). It can then not grow. */
  async upload(): Promise<FixPlan> {
    if (this.size === 0) throw refusal("not_found", "the draft has no transaction, so there is nothing to fix");
    this.#sealed = true;
    const parsed = (lines: string[]): unknown[] => lines.map((line) => JSON.parse(line));
    let outline: Partial<Schemas["DraftOutline"]> = {};
    let stored: Schemas["StoredPiece"] = {};
    for (const lines of this.#pieces()) {
      const request = { ...outline, draft: parsed(lines) };
      outline = { outline: (await this.#post<Schemas["DraftOutline"]>("/v1/draft_outlines", request)).outline };
    }
    for (const [piece, lines] of this.#pieces().entries()) {
      stored = await this.#post("/v1/drafts", { ...outline, piece, draft: parsed(lines) });
    }
    this.#id = stored.plan?.stored_draft;
    return stored.plan as FixPlan;
  }

  /**
   * Returns a draft for which the functions are run again whose transactions a fix of this one has left out.
   * The fix must have ended. A draft has only one rest, so that no function's correction is committed twice.
   */
  async rest(fix: Rewind): Promise<Draft> {
    if (fix.fix?.stored_draft !== (this.#id ?? (await this.upload()).stored_draft)) {
      throw refusal("invalid", `${fix.id} is not a fix of this draft`);
    }
    if (this.#rest) return this.#rest;
    const [left, rest] = [new Set<number>(), this.#db.draft()];
    for await (const { conflict } of this.#db.fixChanges(fix.id, { conflicts_only: true })) {
      for (const position of conflict?.drafted ?? []) left.add(position);
    }
    for (const { work, opening } of this.#drafted.filter((_, position) => left.has(position))) {
      await rest.#transact(work, opening);
    }
    this.#rest ??= rest;
    return this.#rest;
  }

  /**
   * Runs the draft as a fix, and then its rest as another, until nothing is left. It returns those fixes' records.
   * The error is "conflict" if several in a row commit nothing. After any error, another call carries on.
   */
  async commit(reason?: string): Promise<Rewind[]> {
    let draft: Draft = this;
    for (let idle = 0; ;) {
      while (draft.#rest) draft = draft.#rest;
      if (draft.size === 0) return [...this.fixes];
      const fix = await this.#run(draft, reason);
      idle = fix.fix?.fixed ? 0 : idle + 1;
      if (fix.fix?.kept === 0) {
        draft.#rest ??= this.#db.draft();
      } else if (idle < MOST_IDLE) {
        await draft.rest(fix);
      } else {
        const message = `fix ${fix.id} left out all ${draft.size} transactions that remain; its conflicts say why`;
        const outcome = this.fixes.some((done) => done.fix?.fixed) ? "applied" : "not_applied";
        throw new EbbError({ code: "conflict", outcome, message, rewind: fix });
      }
    }
  }

  /** Runs a draft as a fix, or else follows the one whose outcome is unknown, so that `fixes` misses none. */
  async #run(draft: Draft, reason: string | undefined): Promise<Rewind> {
    const plan = draft.#unsettled?.plan ?? { ...(await draft.upload()), ...(reason ? { reason } : {}) };
    let fix: Rewind;
    try {
      fix = await this.#db.fix(plan, draft.#unsettled?.options);
    } catch (error) {
      if (!(error instanceof EbbError)) throw error;
      const { idempotencyKey, problem } = error;
      if (problem.rewind && ["cancelled", "failed"].includes(problem.rewind.phase)) {
        this.fixes.push(problem.rewind);
        draft.#unsettled = undefined;
      } else if (error.outcome === "unknown" && idempotencyKey) {
        draft.#unsettled = { plan, options: { idempotencyKey } };
      }
      throw error;
    }
    draft.#unsettled = undefined;
    this.fixes.push(fix);
    return fix;
  }

  async #transact<Result>(work: TransactionFunction<Result>, expected?: string): Promise<Result> {
    for (;;) {
      try {
        const snapshot = new Snapshot(this.#db, this.#overlay);
        const [result, writes] = await run(work, snapshot);
        const opening = JSON.stringify(snapshot.opening ?? [...writes.keys()].slice(0, 1));
        if (expected !== undefined && opening !== expected) {
          throw new TypeError(
            `a function that began with ${expected} now begins with ${opening}; it uses a variable that has changed`,
          );
        }
        if (writes.size > 0) this.#append({ work, opening, line: await snapshot.line(writes) }, snapshot, writes);
        return result;
      } catch (error) {
        if (!(error instanceof Outdated)) throw error;
      }
    }
  }

  #append(drafted: Drafted, snapshot: Snapshot, writes: Writes): void {
    // Its id and its rest would no longer be those of all its transactions.
    if (this.#sealed) throw new TypeError("the draft has been uploaded; begin another");
    snapshot.check();
    this.#overlay.append(writes);
    this.#drafted.push(drafted);
  }

  #pieces(): string[][] {
    const pieces: string[][] = [];
    let size = Number.POSITIVE_INFINITY;
    for (const { line } of this.#drafted) {
      if (size + line.length > PIECE) {
        pieces.push([]);
        size = 0;
      }
      pieces.at(-1)?.push(line);
      size += line.length;
    }
    return pieces;
  }
}

function refusal(code: Problem["code"], message: string): EbbError {
  return new EbbError({ code, outcome: "not_applied", message });
}
