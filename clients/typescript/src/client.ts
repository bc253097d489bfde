import { setTimeout as sleep } from "node:timers/promises";
import { type Batchable, Batchers } from "./batch.js";
import { withQuery } from "./bytes.js";
import { Draft } from "./draft.js";
import { EbbError, unanswered } from "./error.js";
import { datedKey, fixedTime, newKey, usingKey } from "./keys.js";
import { BOUNDS, type LookupQuery, type Scalar, scalarText } from "./lookup.js";
import { type Connection, Nodes, type Request } from "./nodes.js";
import { parseExactly } from "./numbers.js";
import { failureIsFinal, mayPass, resend } from "./resend.js";
import { firstKey, keyIn } from "./routes.js";
import { type TransactOptions, transact } from "./transact.js";
import type { TransactionFunction } from "./transaction.js";
import type {
  Bytes,
  Change,
  FixPlan,
  FixPreview,
  Preview,
  Query,
  Rewind,
  RewindLists,
  RewindPlan,
  Row,
  Schemas,
  Time,
  Timestamp,
  Txn,
  TxnResult,
  Version,
} from "./types.js";

export interface Options extends Connection {
  /** Labels every write that has no tag of its own, for example with the deploy that makes it. */
  tag?: string;
  /** How long a call, or a page of a listing, may take with all its tries. The default is 30 seconds. */
  timeoutMs?: number;
  /** Is told of the erased spans that a listing leaves out. The default emits a process warning. */
  onErased?: (spans: Schemas["Span"][]) => void;
}

export interface WriteOptions {
  /**
   * Lets the write apply once even if the whole call is made again, as after a crash. Use the id of the request or the
   * message that asked for it. It is printable ASCII. Without one, the client makes up a key for its own resending.
   */
  idempotencyKey?: string;
}

/** How long one node may take over a get or a transaction before the next is asked. */
const TRY_MS = 5000;
/** The same for a change to the cluster's records, and for the wait for a rewind. */
const CHANGE_TRY_MS = 10_000;
const REWIND_TRY_MS = 60_000;
/** The longest pause between two looks at a fix that runs. */
const FIX_POLL_MS = 1000;

interface Page<Item> {
  items: Item[];
  complete: boolean;
  cursor?: string;
  erased?: Schemas["Span"][];
}

/** A client of one cluster. Share it: calls that are made together travel together. */
export class Ebb {
  readonly #nodes: Nodes;
  // Reads are quicker than writes, so their batches follow each other sooner.
  readonly #gets: Batchers;
  readonly #txns: Batchers;
  readonly #tag: string;
  readonly #timeoutMs: number;
  readonly #onErased: (spans: Schemas["Span"][]) => void;

  constructor(options: Options) {
    this.#nodes = new Nodes(options);
    this.#gets = new Batchers(this.#nodes);
    this.#txns = new Batchers(this.#nodes);
    this.#tag = options.tag ?? "";
    this.#timeoutMs = options.timeoutMs ?? 30_000;
    this.#onErased = options.onErased ?? warnOfErased;
  }

  /** Drops the client's connections. Calls in progress fail, and so do later ones. */
  close(): void {
    this.#nodes.close();
  }

  /** Reads a key. If it is absent, `exists` is false. Without a time, the read is linearizable. */
  async get(key: Bytes, asOf?: Time): Promise<Schemas["GetResult"]> {
    const call: Batchable = { json: JSON.stringify({ get: { key, as_of: asOf } }) };
    if (asOf === undefined) call.key = keyIn(key);
    // Only a batch has the node judge a key that is malformed.
    if (asOf === undefined && typeof key === "string" && /^\P{Surrogate}{1,1000}$/u.test(key)) {
      call.alone = () => ({ method: "GET", path: withQuery("/v1/get", { key }) });
    }
    const answer = await resend(this.#timeoutMs, false, (left) => this.#gets.call(call, Math.min(left, TRY_MS)));
    return answer.get as Schemas["GetResult"];
  }

  /** Reads several keys at one time. */
  getMany(keys: Bytes[], asOf?: Time): Promise<Schemas["GetManyResult"]> {
    return this.#ask(false, { method: "POST", path: "/v1/get", body: JSON.stringify({ keys, as_of: asOf }) });
  }

  /** Runs a transaction. If a condition fails and there is no `else`, it throws the code "condition_failed". */
  txn(txn: Txn, options: WriteOptions = {}): Promise<TxnResult> {
    const key = options.idempotencyKey ?? datedKey(this.#nodes.seen);
    return usingKey(key, key === options.idempotencyKey, async () => {
      const body = strictJson({ ...txn, tag: txn.tag ?? this.#tag });
      const json = `{"txn":${body},"idempotency_key":${JSON.stringify(key)}}`;
      const alone = (): Request => ({ method: "POST", path: "/v1/txn", body, idempotencyKey: key });
      const call: Batchable = { json, key: firstKey(txn), alone };
      const attempt = (leftMs: number) => this.#txns.call(call, Math.min(leftMs, TRY_MS));
      const answer = await resend(this.#timeoutMs, true, attempt, failureIsFinal(txn));
      return answer.txn as TxnResult;
    });
  }

  /**
   * Runs a function as one transaction, and returns its result. If it throws, nothing is written.
   *
   * It is run again if another writer has changed what it read, so it should have no other effects. If a call with
   * the same idempotency key has committed, the error has the code "key_reused", and nothing is written.
   */
  transact<Result>(work: TransactionFunction<Result>, options: TransactOptions = {}): Promise<Result> {
    const takeTurn = (wanted: Schemas["TurnRequest"], leftMs: number): Promise<Schemas["Turn"]> =>
      this.#nodes.ask({ ...post("/v1/turns", wanted), timeoutMs: leftMs }, leftMs);
    return transact(this, takeTurn, work, options, this.#timeoutMs);
  }

  /** Sets a key's value, and returns the commit timestamp. */
  async put(key: Bytes, value: Bytes, options?: WriteOptions): Promise<Timestamp> {
    return (await this.txn({ then: [{ put: key, value }] }, options)).at;
  }

  /** Deletes a key, whether or not it exists, and returns the commit timestamp. */
  async delete(key: Bytes, options?: WriteOptions): Promise<Timestamp> {
    return (await this.txn({ then: [{ delete: key }] }, options)).at;
  }

  /** Adds to a key's number, and returns the result. An absent key counts as 0. */
  async add(key: Bytes, amount: bigint, options?: WriteOptions): Promise<bigint> {
    const { sums } = await this.txn({ then: [{ add: key, amount: `${amount}` }] }, options);
    return BigInt((sums[0] as Schemas["Sum"]).value);
  }

  /** Returns the timestamp of a time. That of "now" is at or above every acknowledged write. */
  async timestamp(of: Time = "now"): Promise<Timestamp> {
    return (await this.#read<Schemas["Instant"]>("/v1/timestamp", { of })).at;
  }

  /** Yields every row in some spans, as of one time. Like all listings, it throws unless it reaches the end. `limit` sizes its pages. */
  scan(query: Query<"scan">): AsyncGenerator<Row> {
    return this.#list("/v1/scan", query);
  }

  /** Returns a scan's rows, and the time that they were read at. An `unchanged` condition must begin there. */
  async scanAll(query: Query<"scan">): Promise<{ rows: Row[]; as_of: string }> {
    const all = { rows: [] as Row[], as_of: "" };
    const fetch = async (next: object): Promise<Page<Row>> => {
      const page: Page<Row> & { as_of: string } = await this.#ask(false, get("/v1/scan", { ...query, ...next }));
      all.as_of ||= page.as_of;
      return page;
    };
    for await (const row of this.#pages(fetch)) all.rows.push(row);
    return all;
  }

  /** Yields the rows that have some values in an index's first columns, in its order. A bound is on the next column. */
  lookup(index: string, equal: readonly Scalar[] = [], query: LookupQuery = {}): AsyncGenerator<Row> {
    const bounds = BOUNDS.flatMap((name) => (query[name] === undefined ? [] : [[name, scalarText(query[name])]]));
    return this.#list("/v1/lookup", {
      ...query,
      ...Object.fromEntries(bounds),
      index,
      equal: `[${equal.map(scalarText).join()}]`,
    });
  }

  count(query: Query<"count">): Promise<Schemas["Count"]> {
    return this.#read("/v1/count", query);
  }

  /** Counts, sums and groups rows on the nodes. In a group's name, a number with too many digits is a bigint or a decimal string. */
  aggregate(query: Query<"aggregate">): AsyncGenerator<Schemas["Group"]> {
    return this.#list("/v1/aggregate", query, parseExactly);
  }

  /** Yields a key's versions, newest first. */
  history(query: Query<"history">): AsyncGenerator<Version> {
    return this.#list("/v1/history", query);
  }

  diff(query: Query<"diff">): AsyncGenerator<Change> {
    return this.#list("/v1/diff", query);
  }

  diffSummary(query: Query<"diffSummary">): Promise<Schemas["DiffSummary"]> {
    return this.#read("/v1/diff/summary", query);
  }

  aggregateDiff(query: Query<"aggregateDiff">): AsyncGenerator<Schemas["Group"]> {
    return this.#list("/v1/diff/aggregate", query, parseExactly);
  }

  /** Yields the transactions that wrote in some spans, in commit order. */
  transactions(query: Query<"transactions">): AsyncGenerator<Schemas["Transaction"]> {
    return this.#list("/v1/transactions", query);
  }

  activity(query: Query<"activity">): Promise<Schemas["Activity"]> {
    return this.#read("/v1/activity", query);
  }

  /**
   * Yields every committed change once, in order, and resumes at another node if one fails. It ends only at `until`.
   * If no node serves it within the client's timeout it throws, and can be started again from the last cursor.
   */
  async *feed(query: Query<"feed">): AsyncGenerator<Schemas["FeedEvent"]> {
    const rest = { ...query }; // every try must name the same moments
    if (!rest.name && rest.cursor === undefined) rest.from = await this.timestamp(rest.from);
    if (rest.until) rest.until = await this.timestamp(rest.until);
    for (;;) {
      const { events, first } = await resend(this.#timeoutMs, false, async (leftMs) => {
        // Short tries get past dead connections. Two thirds of the time are kept for a node that is only slow.
        const events = this.#feedOnce(rest, leftMs > (this.#timeoutMs * 2) / 3 ? this.#timeoutMs / 6 : leftMs);
        return { events, first: await events.next() };
      });
      try {
        for (let next = first; !next.done; next = await events.next()) {
          rest.cursor = next.value.cursor;
          yield next.value;
        }
        return;
      } catch (error) {
        if (!mayPass(error)) throw error;
      } finally {
        await events.return(undefined);
      }
    }
  }

  addFeed(feed: Schemas["FeedRequest"]): Promise<Schemas["Feed"]> {
    return this.#change(post("/v1/feeds", feed));
  }

  feeds(): AsyncGenerator<Schemas["Feed"]> {
    return this.#list("/v1/feeds", {});
  }

  removeFeed(name: string): Promise<void> {
    return this.#release("/v1/feeds", name);
  }

  /** Becomes the consumer of a named feed. An earlier consumer can then no longer save. */
  openFeed(feed: Schemas["OpenFeedRequest"]): Promise<Schemas["FeedProgress"]> {
    return this.#change(post("/v1/feeds/open", feed));
  }

  /** Records that the events of an opened feed have been dealt with, up to a cursor. */
  async saveFeed(opened: Schemas["FeedProgress"], cursor: string): Promise<void> {
    await this.#ask(true, { ...post("/v1/feeds/save", { ...opened, cursor }), timeoutMs: CHANGE_TRY_MS });
  }

  freeze(freeze: Schemas["FreezeRequest"]): Promise<Schemas["Freeze"]> {
    return this.#change(post("/v1/freezes", freeze));
  }

  freezes(): AsyncGenerator<Schemas["Freeze"]> {
    return this.#list("/v1/freezes", {});
  }

  unfreeze(name: string): Promise<void> {
    return this.#release("/v1/freezes", name);
  }

  /** Has the cluster watch that something holds. Declaring the same check again changes nothing. */
  addCheck(check: Schemas["CheckRequest"]): Promise<Schemas["Check"]> {
    return this.#change(post("/v1/checks", check));
  }

  checks(): AsyncGenerator<Schemas["Check"]> {
    return this.#list("/v1/checks", {});
  }

  /** Lists what has broken a check since it was last cleared, oldest first. */
  breaks(name: string, query: Omit<Query<"breaks">, "name"> = {}): AsyncGenerator<Schemas["Break"]> {
    return this.#list("/v1/breaks", { name, ...query });
  }

  /**
   * Forgets a check's breaks, which ends its alert. Its freezes stay.
   *
   * `until` is the check's `checked`, as you saw it. If it has found a later break, nothing is cleared, and the error's
   * code is "conflict". `null` forgets all breaks, seen or not.
   */
  async clearCheck(name: string, until: string | null): Promise<void> {
    if (until === undefined) throw new TypeError("clearCheck needs the check's `checked`, as you saw it");
    await this.#change(post("/v1/checks/clear", until === null ? { name } : { name, until }));
  }

  removeCheck(name: string): Promise<void> {
    return this.#release("/v1/checks", name);
  }

  /** Adds a secondary index, which is built in the background. Declaring the same one again changes nothing. */
  async addIndex(index: Schemas["IndexRequest"]): Promise<void> {
    await this.#change(post("/v1/indexes", index));
  }

  indexes(): AsyncGenerator<Schemas["Index"]> {
    return this.#list("/v1/indexes", {});
  }

  dropIndex(name: string): Promise<void> {
    return this.#release("/v1/indexes", name);
  }

  pin(pin: Schemas["PinRequest"]): Promise<Schemas["Pin"]> {
    return this.#change(post("/v1/pins", pin));
  }

  pins(): AsyncGenerator<Schemas["Pin"]> {
    return this.#list("/v1/pins", {});
  }

  unpin(name: string): Promise<void> {
    return this.#release("/v1/pins", name);
  }

  /** Erases some keys and all their history. Nothing can undo that, and they can never be written again. */
  erase(erasure: Schemas["EraseRequest"]): Promise<Schemas["Erasure"]> {
    return this.#change(post("/v1/erasures", erasure));
  }

  erasures(): AsyncGenerator<Schemas["Erasure"]> {
    return this.#list("/v1/erasures", {});
  }

  /** Yields the audit log, newest first. */
  auditLog(query: Query<"auditLog"> = {}): AsyncGenerator<Schemas["AuditEntry"]> {
    return this.#list("/v1/audit", query);
  }

  /** Works out what a rewind would do. To go ahead, give rewind() the `plan` in the result. */
  preview(plan: RewindPlan): Promise<Preview> {
    return this.#ask(false, post("/v1/previews", plan));
  }

  /**
   * Rewinds some keys or, with `undo`, undoes a rewind. It returns once that has committed.
   * With a key of your own, its times must not be ages, which would name other moments in a later call.
   */
  async rewind(plan: Schemas["RewindRequest"], options: WriteOptions = {}): Promise<Rewind> {
    return (await this.#start("/v1/rewinds", plan, options)).record;
  }

  /** Begins a fix that is made of transaction functions. */
  draft(): Draft {
    return new Draft(this, (path, body) => this.#ask(false, post(path, body)));
  }

  /** Works out what a fix would do. To go ahead, give fix() the `plan` in the result. */
  previewFix(plan: FixPlan): Promise<FixPreview> {
    return this.#ask(false, post("/v1/fix_previews", plan));
  }

  /**
   * Reverts or sets fields, or commits an uploaded draft. It returns once that has ended, however long it takes.
   * The record is among the rewinds'. Its `fix` counts what was `fixed`, and what was `kept` as it is.
   * With a key of your own, the plan's times must not be ages.
   */
  async fix(plan: Schemas["FixRequest"], options: WriteOptions = {}): Promise<Rewind> {
    const { record, idempotencyKey } = await this.#start("/v1/fixes", { ...plan, no_wait: true }, options);
    try {
      return plan.no_wait ? record : await this.waitFix(record.id);
    } catch (error) {
      if (!(error instanceof EbbError)) throw error;
      const message = `fix ${record.id} was not seen to end, and carries on unless it is cancelled: ${error.message}`;
      const lost = new EbbError({ code: "unknown_outcome", outcome: "unknown", message, rewind: record });
      throw Object.assign(error.problem.rewind ? error : lost, { idempotencyKey });
    }
  }

  /** Waits until a fix has ended, and shows its record to `progress`. It throws if the fix did not commit. */
  async waitFix(id: number, progress?: (record: Rewind) => void): Promise<Rewind> {
    for (let pause = 20; ; pause = Math.min(2 * pause, FIX_POLL_MS)) {
      const record = await this.getRewind(id);
      // Asking once more adds the warnings, or throws the error.
      if (["done", "cancelled", "failed"].includes(record.phase)) return this.getRewind(id, { wait: true });
      progress?.(record);
      await sleep(pause);
    }
  }

  /** Yields the keys that a fix which has ended wrote or left as they were, or that a preview would. */
  fixChanges(of: number | FixPreview, query: Query<"fixChanges"> = {}): AsyncGenerator<Schemas["FixChange"]> {
    if (typeof of === "number") return this.#list(`/v1/fixes/${of}/changes`, query);
    const body = { plan: of.plan, ...query };
    return this.#pages((next) => this.#ask(false, post("/v1/fix_previews/changes", { ...body, ...next })));
  }

  /** Yields the records of rewinds, newest first. */
  rewinds(): AsyncGenerator<Rewind> {
    return this.#list("/v1/rewinds", {});
  }

  async getRewind(id: number, query: Query<"getRewind"> = {}): Promise<Rewind> {
    return this.#ask(false, { ...get(`/v1/rewinds/${id}`, query), timeoutMs: REWIND_TRY_MS });
  }

  cancelRewind(id: number): Promise<Rewind> {
    return this.#change(post(`/v1/rewinds/${id}/cancel`, {}));
  }

  rewindSummary(id: number): Promise<Schemas["RewindSummary"]> {
    return this.#read(`/v1/rewinds/${id}/summary`, {});
  }

  /** Yields one of the lists of a rewind that has committed. */
  rewindList<List extends keyof RewindLists>(
    id: number,
    list: List,
    query: Query<"rewindChanges"> = {},
  ): AsyncGenerator<RewindLists[List]> {
    return this.#list(`/v1/rewinds/${id}/${list}`, query);
  }

  /** Yields one of the lists of a preview. */
  previewList<List extends keyof RewindLists>({ plan, as_of }: Preview, list: List): AsyncGenerator<RewindLists[List]> {
    return this.#pages((next) => this.#ask(false, post(`/v1/previews/${list}`, { plan, as_of, ...next })));
  }

  /** Only the last watermark shows that a feed is complete. A proxy may end the response of a node that died. */
  async *#feedOnce(query: Query<"feed">, patienceMs: number): AsyncGenerator<Schemas["FeedEvent"]> {
    const request = get("/v1/feed", query);
    for await (const lines of this.#nodes.stream<Schemas["FeedEvent"] | Schemas["Failure"]>(request, patienceMs)) {
      for (const line of lines) {
        if ("error" in line) throw new EbbError(line.error);
        const last = line.type === "resolved" && line.at === query.until;
        yield line;
        if (last) return;
      }
    }
    throw unanswered("the feed was cut short", true);
  }

  /** Starts a rewind or a fix. Every try names the same moments. */
  async #start<Plan extends { to?: Time; until?: Time; old?: Time }>(
    path: string,
    plan: Plan,
    options: WriteOptions,
  ): Promise<{ record: Rewind; idempotencyKey: string }> {
    const resolve = async (time: Time): Promise<[Time, Timestamp]> => [time, await this.timestamp(time)];
    const times = [plan.to, plan.until, plan.old].flatMap((time) => time || []);
    const idempotencyKey = options.idempotencyKey ?? newKey(await Promise.all(times.map(resolve)));
    const fixed = { ...plan };
    for (const member of ["to", "until", "old"] as const) {
      if (plan[member]) fixed[member] = fixedTime(idempotencyKey, plan[member]);
    }
    const request = { ...post(path, fixed), idempotencyKey, timeoutMs: REWIND_TRY_MS };
    const given = idempotencyKey === options.idempotencyKey;
    return { record: await usingKey(idempotencyKey, given, () => this.#ask<Rewind>(true, request)), idempotencyKey };
  }

  #ask<Answer>(changes: boolean, request: Request): Promise<Answer> {
    return resend(this.#timeoutMs, changes, (leftMs) => this.#nodes.ask<Answer>(request, leftMs));
  }

  /** Changes the cluster's records. The tries that may have applied share one name, so only one of them does. */
  #change<Answer>(request: Request): Promise<Answer> {
    let call = "";
    return resend(this.#timeoutMs, true, async (leftMs, inDoubt) => {
      if (!inDoubt) {
        // Its time must be recent, and losing this read leaves no doubt.
        const began = await resend(0, false, () => this.#nodes.time(Math.min(leftMs, TRY_MS)));
        call = `${began}-${newKey()}`;
      }
      return this.#nodes.ask<Answer>({ ...request, call, timeoutMs: CHANGE_TRY_MS }, leftMs);
    });
  }

  async #read<Answer>(path: string, query: object): Promise<Answer> {
    return this.#ask(false, get(path, query));
  }

  #list<Item>(path: string, query: object, parse?: Request["parse"]): AsyncGenerator<Item> {
    return this.#pages((next) => this.#ask(false, { ...get(path, { ...query, ...next }), parse }));
  }

  async *#pages<Item>(fetch: (next: { cursor?: string }) => Promise<Page<Item>>): AsyncGenerator<Item> {
    for (let page = await fetch({}); ; page = await fetch({ cursor: page.cursor })) {
      if (page.erased) this.#onErased(page.erased);
      yield* page.items;
      if (page.complete) return;
    }
  }

  async #release(path: string, name: string): Promise<void> {
    await this.#change({ method: "DELETE", path: withQuery(path, { name }) });
  }
}

/**
 * A member that is undefined goes as null, which the node refuses. Left out, `only_tags` would choose everyone's writes,
 * `if` would let a transaction always write, and `end` would let a span run to the last key.
 */
function strictJson(body: object): string {
  return JSON.stringify(body, (_, value: unknown) => value ?? null);
}

function get(path: string, query: object): Request {
  return { method: "GET", path: withQuery(path, query) };
}

function post(path: string, body: object): Request {
  return { method: "POST", path, body: strictJson(body) };
}

function warnOfErased(spans: Schemas["Span"][]): void {
  process.emitWarning(`a listing has left out erased keys: ${JSON.stringify(spans)}`, "EbbErased");
}
