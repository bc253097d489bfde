// Runs random transaction functions on a model that takes every liberty with timestamps that the promises leave it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Ebb, EbbError, type Transaction } from "ebb-client";

const KEYS = ["a1", "a2", "b1", "b2", "c1"];

type Wrapped = { base64: string };
type Condition = { written: Wrapped; at: string } | { unchanged: Record<string, Wrapped>; since: string };
type Seen = [key: string, value: string | undefined][];

const under = (prefix: string): string[] => KEYS.filter((key) => key.startsWith(prefix));
const unwrap = ({ base64 }: Wrapped): string => atob(base64);

/** Others write before each call. A write comes after the reads of its own keys, but maybe beneath other reads. */
class Model {
  readonly versions: { key: string; at: number; value?: string }[] = KEYS.map((key) => ({ key, at: 0 }));
  readonly clocks = new Map<string, number>();
  writesLeft = 8;
  committed = false;
  readonly states = [new Map<string, string | undefined>()];

  constructor(private state: number) {}

  /** Returns a whole number below a bound. */
  random(bound: number): number {
    this.state = (Math.imul(this.state, 1664525) + 1013904223) >>> 0;
    return (this.state >>> 12) % bound;
  }

  sample(count: number): string[] {
    const left = [...KEYS];
    return Array.from({ length: count }, () => left.splice(this.random(left.length), 1)).flat();
  }

  stamp(keys: string[]): number {
    const at = Math.max(...keys.map((key) => this.clocks.get(key) ?? 1)) + (this.random(3) || 30);
    for (const key of keys) this.clocks.set(key, at);
    return at;
  }

  othersWrite(): void {
    for (; this.writesLeft > 0 && this.random(2); this.writesLeft--) {
      const keys = this.sample(2);
      const at = this.stamp(keys);
      for (const key of keys) this.versions.push(this.random(3) ? { key, at, value: `${at}` } : { key, at });
      this.states.push(new Map(KEYS.map((key) => [key, this.version(key).value])));
    }
  }

  version(key: string, at = Infinity): Model["versions"][number] {
    return this.versions.filter((version) => version.key === key && version.at <= at).at(-1) ?? assert.fail(key);
  }

  getMany = async (wrapped: Wrapped[]): Promise<object> => {
    this.othersWrite();
    const keys = wrapped.map(unwrap);
    const versions = keys.map((key) => {
      const { at, value } = this.version(key);
      const collected = !value && this.random(2);
      return { key, value, exists: Boolean(value), at: `${collected ? 0 : at}` };
    });
    return { as_of: `${this.stamp(keys)}`, versions };
  };

  scanAll = async (query: { prefix: Wrapped[]; key?: Wrapped[]; linearizable: boolean }): Promise<object> => {
    this.othersWrite();
    const keys = [...new Set([...query.prefix, ...(query.key ?? [])].map(unwrap).flatMap(under))].sort();
    const at = Math.max(1, this.stamp(keys) - (query.linearizable ? 0 : this.random(6)));
    return { as_of: `${at}`, rows: keys.map((key) => this.version(key, at)).filter(({ value }) => value) };
  };

  txn = async (request: { if: Condition[] }): Promise<object> => {
    this.othersWrite();
    const keysOf = (c: Condition) =>
      "written" in c ? [unwrap(c.written)] : Object.values(c.unchanged).map(unwrap).flatMap(under);
    const holds = (c: Condition) =>
      keysOf(c).every((key) => {
        const { at, value } = this.version(key);
        return "written" in c ? Number(c.at) === (value ? at : 0) : at <= Number(c.since);
      });
    if (!request.if.every(holds)) throw new EbbError({ code: "condition_failed", outcome: "not_applied", message: "" });
    this.committed = "then" in request;
    return { at: `${this.stamp(request.if.flatMap(keysOf))}` };
  };
}

async function read(model: Model, tx: Transaction): Promise<Seen> {
  if (model.random(5) === 0) {
    const prefix = model.sample(1).join().charAt(0);
    const rows = new Map((await tx.scan(prefix)).map(([key, value]) => [`${key}`, `${value}`]));
    return under(prefix).map((key) => [key, rows.get(key)]);
  }
  const keys = model.sample(model.random(3) ? 1 : 2);
  const values = await tx.getMany(keys);
  return keys.map((key, i) => [key, values[i]?.toString()]);
}

test("what a function returns, throws or commits rests on one state during the call", async () => {
  const db = new Ebb({ endpoints: `${process.env.EBB_URLS}`.split(","), timeoutMs: 600_000 });
  db.close(); // so that it gets no turns
  for (let seed = 0; seed < 3000; seed++) {
    const model = new Model(seed);
    const [end, reads] = [["write", "return", "throw"][seed % 3], 1 + model.random(4)];
    Object.assign(db, { getMany: model.getMany, scanAll: model.scanAll, txn: model.txn });
    model.othersWrite();
    const began = model.states.length - 1;
    const work = async (tx: Transaction) => {
      const seen: Seen = [];
      for (let i = 0; i < reads; i++) seen.push(...(await read(model, tx)));
      if (end === "write") tx.put("out", "");
      return end === "throw" ? Promise.reject(seen) : seen;
    };
    const last: Seen = await db.transact(work).catch((error) => (Array.isArray(error) ? error : Promise.reject(error)));
    const states = model.states.slice(end === "write" ? -1 : began);
    const shown = states.some((state) => last.every(([key, value]) => state.get(key) === value));
    assert(shown && model.committed === (end === "write"), `seed ${seed}: it ended on ${last}`);
  }
});
