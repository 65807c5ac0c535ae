import { Cache } from "./cache.js";
import { ZERO_TOTAL, type Guard } from "./total.js";
import type { Total } from "./types.js";

/** Bounds the memory of a client's estimates, which are counted with their keys. */
const MAX_BYTES = 16 << 20;
const ESTIMATE_BYTES = 256;

/** What a client knows of a total. A wrong estimate costs a round trip, never an answer. */
export class Estimate {
  /** The last reported total, plus the client's later commits. */
  total = ZERO_TOTAL;
  /** The position of that report. */
  position = -1;
  /** The sum of the client's appends in flight. */
  #inFlight = ZERO_TOTAL;
  /** Settles after the last of them. */
  #lastAppend?: Promise<void>;

  /** Counts `own` as in flight until `append` has settled, and afterwards if it has committed. */
  trackAppend(own: Total, append: Promise<{ firstPosition: number; duplicate: boolean }>): void {
    this.#inFlight = addTotals(this.#inFlight, own);
    const endAppend = (isNew: boolean) => {
      this.#inFlight = addTotals(this.#inFlight, own, -1);
      if (isNew) this.total = addTotals(this.total, own);
    };
    this.#lastAppend = append.then(
      ({ firstPosition, duplicate }) => endAppend(!duplicate && firstPosition > this.position),
      () => endAppend(false),
    );
  }

  /** Returns the end of the appends in flight, if `guard` will fail once they have committed. */
  findCompetingAppend(guard: Guard): Promise<void> | undefined {
    return this.#inFlight.count > 0 && !guard.admitsTotal(addTotals(this.total, this.#inFlight))
      ? this.#lastAppend
      : undefined;
  }
}

function addTotals(total: Total, other: Total, sign = 1): Total {
  return { count: total.count + sign * other.count, quantity: total.quantity + sign * other.quantity };
}

/** The estimates of a client, by the JSON of their items. Only a failed guard adds one, so most items have none. */
export class Estimates extends Cache<Estimate> {
  constructor() {
    super(MAX_BYTES);
  }

  /** Returns the estimate of the item, which is `total` unless a report that is as recent has arrived first. */
  recordTotal(itemKey: string, total: Total, position: number): Estimate {
    let estimate = this.findValue(itemKey);
    if (!estimate) this.setValue(itemKey, (estimate = new Estimate()), ESTIMATE_BYTES + itemKey.length);
    if (position > estimate.position) [estimate.total, estimate.position] = [total, position];
    return estimate;
  }
}
