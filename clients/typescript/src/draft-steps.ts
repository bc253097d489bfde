// What a draft remembers of its functions, so that it can run them again in their order.
import type { Name, TransactionFunction } from "./transaction.js";

/**
 * The keys of a step. Those that it puts or deletes count as read.
 * Two steps clash if one writes what the other reads, and only then does their order matter.
 */
export interface Footprint {
  read: Name[];
  scanned: Name[];
  written: Name[];
}

/** The latest run of a function. A draft's rest has all of its steps, at the same ranks. */
export interface Step {
  work: TransactionFunction<unknown>;
  /** The keys that the function asked for before it knew anything, so every run must ask for the same. */
  opening: string;
  footprint: Footprint;
  /** It has a transaction in this draft, wrote nothing, was committed by an earlier fix, or could not be run again. */
  state: "drafted" | "silent" | "done" | "waiting";
}

/** Sorts the names that it is given only once some are asked for, since most drafts never scan. */
export class SortedNames {
  readonly #sorted: Name[] = [];
  readonly #new: Name[] = [];

  add(name: Name): void {
    this.#new.push(name);
  }

  within(prefix: Name): Name[] {
    for (const name of this.#new.splice(0).sort()) this.#sorted.splice(this.#seek(name), 0, name);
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

/** The highest rank of the steps that read each key, and of those that wrote it. Add them in the order of rank. */
export class Footprints {
  readonly #read = new Map<Name, number>();
  readonly #scanned = new Map<Name, number>();
  readonly #lengths = new Set<number>();
  readonly #written = new Map<Name, number>();
  readonly #names = new SortedNames();

  add(rank: number, { read, scanned, written }: Footprint): void {
    for (const name of read) this.#read.set(name, rank);
    for (const prefix of scanned) {
      this.#scanned.set(prefix, rank);
      this.#lengths.add(prefix.length);
    }
    for (const name of written) {
      if (!this.#written.has(name)) this.#names.add(name);
      this.#written.set(name, rank);
    }
  }

  /** Returns a key at which a footprint clashes with a step of some rank or higher. */
  clash({ read, scanned, written }: Footprint, rank = 0): Name | undefined {
    const has = (ranks: Map<Name, number>, name: Name): boolean => (ranks.get(name) ?? -1) >= rank;
    const isRead = (name: Name): boolean =>
      has(this.#read, name) || [...this.#lengths].some((n) => has(this.#scanned, name.slice(0, n)));
    const asked = [...read, ...scanned.flatMap((prefix) => this.#names.within(prefix))];
    return asked.find((name) => has(this.#written, name)) ?? written.find(isRead);
  }
}
