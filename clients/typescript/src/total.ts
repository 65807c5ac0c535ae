// A rule can only compare a total. So the range in which each comparison keeps its result is all that the decision depends on.

import type { Event, Total } from "./types.js";

/** A rule with more comparisons of one total is probably in an endless loop. */
const MAX_COMPARISON_COUNT = 1_000_000;

/** The result of Client.defineTotal. */
export interface TotalDefinition {
  /** Without any, events of all types count. */
  readonly types: readonly string[];
  /** Returns the item of the events that have one of `types` and all of `tags`. */
  select(...tags: string[]): TotalItem;
}

/** A query item whose events the store sums. */
export interface TotalItem {
  readonly total: TotalDefinition;
  readonly tags: readonly string[];
}

/** The state of a TotalItem. Each `bound` must be a safe integer. */
export interface ComparedTotal {
  /** Reports whether the sum of the quantities is above `bound`. */
  exceeds(bound: number): boolean;
  /** Reports whether the sum of the quantities is below `bound`. */
  isBelow(bound: number): boolean;
  /** Reports whether the number of events is above `bound`. */
  countExceeds(bound: number): boolean;
  /** Reports whether the number of events is below `bound`. */
  countIsBelow(bound: number): boolean;
}

export const ZERO_TOTAL: Total = Object.freeze({ count: 0, quantity: 0 });

/** Implements Client.defineTotal. */
export function createTotal(types: readonly string[]): TotalDefinition {
  const total: TotalDefinition = { types: [...types], select: (...tags) => ({ total, tags }) };
  return total;
}

/** The quantity is NaN if a partial sum is no safe integer. */
export function sumEvents(events: readonly Event[]): Total {
  let quantity = 0;
  for (const event of events) if (!Number.isSafeInteger((quantity += event.quantity ?? 1))) quantity = NaN;
  return { count: events.length, quantity };
}

/** The totals for which the comparisons of one execution have the same results as for `estimate`. */
export class Guard {
  minCount = 0;
  maxCount = Infinity;
  minQuantity = -Infinity;
  maxQuantity = Infinity;

  constructor(readonly estimate: Total) {}

  get isBounded(): boolean {
    return this.minCount > 0 || this.maxCount < Infinity || this.minQuantity > -Infinity || this.maxQuantity < Infinity;
  }

  admitsTotal({ count, quantity }: Total): boolean {
    return (
      count >= this.minCount && count <= this.maxCount && quantity >= this.minQuantity && quantity <= this.maxQuantity
    );
  }

  /** Reports whether the quantity is above `bound`, and narrows the range to that result. */
  compareQuantity(bound: number): boolean {
    const isAbove = this.estimate.quantity > bound;
    if (isAbove) this.minQuantity = Math.max(this.minQuantity, bound + 1);
    else this.maxQuantity = Math.min(this.maxQuantity, bound);
    return isAbove;
  }

  compareCount(bound: number): boolean {
    const isAbove = this.estimate.count > bound;
    if (isAbove) this.minCount = Math.max(this.minCount, bound + 1);
    else this.maxCount = Math.min(this.maxCount, bound);
    return isAbove;
  }

  /** Returns the total of the execution's own `events`. That they keep a compared quantity safe is a further comparison. */
  addEvents(events: readonly Event[]): Total {
    const { count, quantity } = sumEvents(events);
    if (this.minQuantity === -Infinity && this.maxQuantity === Infinity) return { count, quantity: quantity || 0 };
    const isSafe =
      quantity > 0
        ? !this.compareQuantity(Number.MAX_SAFE_INTEGER - quantity)
        : quantity === 0 || (quantity < 0 && this.compareQuantity(Number.MIN_SAFE_INTEGER - quantity - 1));
    if (!isSafe) throw new RangeError("with the decision's events, the quantity of a total is no safe integer");
    return { count, quantity };
  }

  /** Returns the JSON fields of the limit, each after a comma, for an append whose own events add `own`. */
  encodeBounds(own: Total): string {
    return (
      (this.minCount > 0 ? `,"minCount":${this.minCount + own.count}` : "") +
      (this.maxCount < Infinity ? `,"maxCount":${this.maxCount + own.count}` : "") +
      (this.minQuantity > -Infinity ? `,"minQuantity":${this.minQuantity + own.quantity}` : "") +
      (this.maxQuantity < Infinity ? `,"maxQuantity":${this.maxQuantity + own.quantity}` : "")
    );
  }
}

/** What a rule gets of a guard. */
export class GuardedTotal implements ComparedTotal {
  readonly #guard: Guard;
  #comparisonCount = 0;

  constructor(guard: Guard) {
    this.#guard = guard;
  }

  exceeds(bound: number): boolean {
    return this.#guard.compareQuantity(this.#checkBound(bound));
  }

  isBelow(bound: number): boolean {
    return !this.#guard.compareQuantity(this.#checkBound(bound) - 1);
  }

  countExceeds(bound: number): boolean {
    return this.#guard.compareCount(this.#checkBound(bound));
  }

  countIsBelow(bound: number): boolean {
    return !this.#guard.compareCount(this.#checkBound(bound) - 1);
  }

  /** Otherwise `total > 5` would be false, in a program that the compiler has not checked. */
  [Symbol.toPrimitive](): never {
    throw new TypeError("a total has no value; compare it with exceeds, isBelow, countExceeds or countIsBelow");
  }

  toJSON(): never {
    return this[Symbol.toPrimitive]();
  }

  #checkBound(bound: number): number {
    if (++this.#comparisonCount > MAX_COMPARISON_COUNT)
      throw new RangeError(`the rule has compared a total more than ${MAX_COMPARISON_COUNT} times`);
    if (!Number.isSafeInteger(bound))
      throw new RangeError(`the bound of a comparison is ${bound}; expected a safe integer`);
    return bound;
  }
}
