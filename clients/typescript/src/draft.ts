// Drafts: transaction functions are run without committing, and their reads and writes become a fix.
import { randomBytes } from "node:crypto";
import { rename, writeFile } from "node:fs/promises";
import { bytes, keyOf, readable, valueBytes } from "./bytes.js";
import type { Ebb } from "./client.js";
import { type Footprint, Footprints, SortedNames, type Step } from "./draft-steps.js";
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
/** After one of these errors, the other functions would fail too. */
const PASSING: unknown[] = ["unavailable", "overloaded", "unknown_outcome"];
const PARTLY = "part of the draft may have been committed, so commit it again instead of drafting all of it anew";

/** What a draft's transactions make of each key that they write. */
class Overlay {
  count = 0;
  readonly writes: Writes = new Map();
  /** The position of the last transaction that wrote each key. */
  readonly writer = new Map<Name, number>();
  readonly #sorted = new SortedNames();

  append(writes: Writes): void {
    for (const [name, write] of [...writes].map(([name, later]) => [name, merged(this.writes, name, later)] as const)) {
      if (!this.writer.has(name)) this.#sorted.add(name);
      this.writes.set(name, write);
      this.writer.set(name, this.count);
    }
    this.count++;
  }

  within(prefix: Name): Name[] {
    return this.#sorted.within(prefix);
  }
}

/** Reads as of one time, with the writes of the transactions that had been drafted when it was made. */
class Snapshot implements Source {
  /** What the first read asked for. */
  #opening?: Name[];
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
    this.#opening ??= names;
    this.#names.push(...names);
    return this.#overlaid(new Map(versions.map((version) => [nameOf(keyOf(version)), valueBytes(version)])), names);
  }

  async scan(prefix: Name): Promise<Values> {
    const rows: Values = new Map();
    for await (const row of this.db.scan({ prefix: bytes(keyFrom(prefix)), as_of: await this.#time() })) {
      rows.set(nameOf(keyOf(row)), valueBytes(row));
    }
    this.#opening ??= [prefix];
    this.#prefixes.push(prefix);
    return this.#overlaid(rows, this.overlay.within(prefix));
  }

  /** Ends the run if another has meanwhile drafted a write to something that it read. */
  check(): void {
    if (this.overlay.count === this.#position) return;
    const names = [...this.#names, ...this.#prefixes.flatMap((prefix) => this.overlay.within(prefix))];
    if (names.some((name) => (this.overlay.writer.get(name) ?? -1) >= this.#position)) throw new Outdated();
  }

  step(work: TransactionFunction<unknown>, writes: Writes): Step {
    const written = [...writes.keys()];
    const put = written.filter((name) => typeof writes.get(name) !== "bigint");
    const footprint: Footprint = { read: [...this.#names, ...put], scanned: this.#prefixes, written };
    const opening = JSON.stringify(this.#opening ?? written.slice(0, 1));
    return { work, opening, footprint, state: writes.size > 0 ? "drafted" : "silent" };
  }

  async line(writes: Writes, nonce: string): Promise<string> {
    const reads = this.#names.map((name) => readable(keyFrom(name)));
    const spans = this.#prefixes.map((prefix) => ({ prefix: readable(keyFrom(prefix)) }));
    return JSON.stringify({
      read_at: await this.#time(),
      reads: reads.length > 0 ? reads : undefined,
      read_spans: spans.length > 0 ? spans : undefined,
      writes: wireWrites(writes, readable),
      nonce,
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
  /** Another draft may read the same at the same timestamp. */
  readonly #nonce = randomBytes(8).toString("hex");
  readonly #steps: Step[] = [];
  readonly #lines: string[] = [];
  #sealed = false;
  #id?: string;
  #rest?: Draft;
  #unsettled: { plan: Schemas["FixRequest"]; options: { idempotencyKey: string } } | undefined;
  /** Whether the fix of this draft, or of an earlier one, has committed something. */
  #partly = false;
  /** Why the first of its waiting steps waits. */
  #stuck?: { error: unknown };
  /** Tells of transactions that an earlier fix could not list. */
  #lost: EbbError | undefined;

  /** Ebb.draft() makes one. */
  constructor(db: Ebb, post: <Answer>(path: string, body: object) => Promise<Answer>) {
    this.#db = db;
    this.#post = post;
  }

  /** How many transactions it has. */
  get size(): number {
    return this.#lines.length;
  }

  /**
   * Drafts what Ebb.transact() would commit. If the function throws or writes nothing, nothing is added.
   * rest() and commit() may run it again much later.
   */
  async transact<Result>(work: TransactionFunction<Result>): Promise<Result> {
    for (;;) {
      try {
        const snapshot = new Snapshot(this.#db, this.#overlay);
        const [result, writes] = await run(work, snapshot);
        await this.#append(snapshot.step(work, writes), snapshot, writes);
        return result;
      } catch (error) {
        if (!(error instanceof Outdated)) throw error;
      }
    }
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
   * So are those that wrote nothing, but read what such a transaction writes. It fails if any cannot be run again.
   * The fix must have ended. A draft has only one rest, so that no function's correction is committed twice.
   */
  async rest(fix: Rewind): Promise<Draft> {
    if (fix.fix?.stored_draft !== (this.#id ?? (await this.upload()).stored_draft)) {
      throw refusal("invalid", `${fix.id} is not a fix of this draft`);
    }
    if (this.#rest) return this.#rest;
    const rest = await this.#restAfter(fix);
    rest.#checkWhole();
    this.#rest ??= rest;
    return this.#rest;
  }

  /**
   * Runs the draft as a fix, and then its rest as another, until nothing is left. It returns those fixes' records.
   * The error is "conflict" if several in a row commit nothing. A function that cannot be run again holds up only
   * the later ones that share its keys, and its error comes once the others have committed.
   * After any error, another call carries on. The outcome "applied" means that part of the draft has committed.
   */
  async commit(reason?: string): Promise<Rewind[]> {
    try {
      await this.#commit(reason);
    } catch (error) {
      const latest = this.#latest();
      if (!(error instanceof EbbError) || !(latest.#partly || latest.#unsettled)) throw error;
      const outcome = latest.#unsettled ? "unknown" : "applied";
      const whole = new EbbError({ ...error.problem, outcome, message: `${error.message}; ${PARTLY}` });
      if (error.idempotencyKey) whole.idempotencyKey = error.idempotencyKey;
      throw whole;
    }
    return [...this.fixes];
  }

  #latest(): Draft {
    let draft: Draft = this;
    while (draft.#rest) draft = draft.#rest;
    return draft;
  }

  async #commit(reason: string | undefined): Promise<void> {
    for (let idle = 0, tried = false; ; tried = true) {
      const draft = this.#latest();
      if (draft.size === 0 && (tried || !draft.#stuck)) return draft.#checkWhole();
      const fix = draft.size > 0 ? await this.#run(draft, reason) : undefined;
      draft.#partly ||= showsCommit(fix);
      if (fix?.fix?.fixed) {
        idle = 0;
      } else if (fix && ++idle === MOST_IDLE) {
        const message = `fix ${fix.id} left out all ${draft.size} transactions that remain; its conflicts say why`;
        throw new EbbError({ code: "conflict", outcome: "not_applied", message, rewind: fix });
      }
      const rest = draft.#rest ?? (await draft.#restAfter(fix));
      draft.#rest ??= rest; // another call may have been quicker
    }
  }

  #checkWhole(): void {
    if (this.#stuck) throw this.#stuck.error;
    if (this.#lost) throw this.#lost;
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

  /** A draft without transactions needs no fix. */
  async #restAfter(fix: Rewind | undefined): Promise<Draft> {
    const [rest, left] = [this.#db.draft(), new Set<number>()];
    [rest.#partly, rest.#lost] = [this.#partly || showsCommit(fix), this.#lost];
    if (fix?.fix && (fix.fix.kept > 0 || fix.phase !== "done")) {
      for await (const { conflict } of this.#db.fixChanges(fix.id, { conflicts_only: true })) {
        for (const position of conflict?.drafted ?? []) left.add(position);
      }
      const unlisted = fix.fix.kept - repeated(fix) - left.size;
      const message = `fix ${fix.id} left out ${unlisted} of the draft's transactions that it cannot list`;
      if (unlisted > 0) rest.#lost ??= refusal("conflict", `${message}, since their keys have been erased`);
    }
    let position = 0;
    const judged = (step: Step): Step => ({ ...step, state: left.has(position++) ? "waiting" : "done" });
    await rest.#redraft(this.#steps.map((step) => (step.state === "drafted" ? judged(step) : step)));
    return rest;
  }

  /**
   * Fills an empty draft. It runs the waiting steps again, and the silent ones that may now read something else.
   * One that fails goes on waiting. So do the later ones that clash with it, unless its keys have been erased.
   */
  async #redraft(steps: Step[]): Promise<void> {
    const [done, changed, waiting] = [new Footprints(), new Footprints(), new Footprints()];
    const first = steps.findIndex((step) => step.state === "waiting");
    for (const [rank, step] of steps.entries()) {
      if (first >= 0 && rank > first && step.state === "done") done.add(rank, step.footprint);
    }
    for (const [rank, step] of steps.entries()) {
      if (step.state === "done" || (step.state === "silent" && changed.clash(step.footprint) === undefined)) {
        this.#steps.push(step);
        continue;
      }
      changed.add(rank, step.footprint);
      try {
        changed.add(rank, await this.#runInOrder(rank, step, done, waiting));
      } catch (error) {
        const code = error instanceof EbbError ? error.code : undefined;
        if (PASSING.includes(code)) throw error;
        this.#steps.push({ ...step, state: "waiting" });
        this.#stuck ??= { error };
        if (code !== "erased") waiting.add(rank, step.footprint);
      }
    }
  }

  /** Refuses a run that clashes with a later step that is done, or with an earlier one that waits. */
  async #runInOrder(rank: number, step: Step, done: Footprints, waiting: Footprints): Promise<Footprint> {
    const snapshot = new Snapshot(this.#db, this.#overlay);
    const [, writes] = await run(step.work, snapshot);
    const now = snapshot.step(step.work, writes);
    if (now.opening !== step.opening) {
      throw new TypeError(
        `a function that began with ${step.opening} now begins with ${now.opening}; it uses a variable that has changed`,
      );
    }
    const name = done.clash(now.footprint, rank);
    if (name !== undefined) {
      throw refusal(
        "conflict",
        `function ${rank + 1} of the draft now uses the key ${keyFrom(name)}, as does a later one that has committed, ` +
          "so it cannot run in its turn: if their order does not matter, put it in a new draft",
      );
    }
    if (waiting.clash(now.footprint) !== undefined) throw this.#stuck?.error;
    await this.#append(now, snapshot, writes);
    return now.footprint;
  }

  async #append(step: Step, snapshot: Snapshot, writes: Writes): Promise<void> {
    const line = writes.size > 0 ? await snapshot.line(writes, this.#nonce) : undefined;
    // Its id and its rest would no longer be those of all its transactions.
    if (this.#sealed && line) throw new TypeError("the draft has been uploaded; begin another");
    snapshot.check();
    if (line) {
      this.#overlay.append(writes);
      this.#lines.push(line);
    }
    this.#steps.push(step);
  }

  #pieces(): string[][] {
    const pieces: string[][] = [];
    let size = Number.POSITIVE_INFINITY;
    for (const line of this.#lines) {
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

/** Counts the transactions that a fix has left out because an earlier one had committed them. */
function repeated(fix: Rewind): number {
  return fix.fix?.reasons.find(({ reason }) => reason === "earlier_fix")?.count ?? 0;
}

function showsCommit(fix: Rewind | undefined): boolean {
  return fix?.fix !== undefined && fix.fix.fixed + repeated(fix) > 0;
}

function refusal(code: Problem["code"], message: string): EbbError {
  return new EbbError({ code, outcome: "not_applied", message });
}
