import { checkQuantity, decodeEvent, type WireEvent } from "./codec.js";
import { formatCause } from "./error.js";
import { Evolver, MAX_SMALL_SIZE } from "./evolve.js";
import type { StateGuard } from "./guard.js";
import { copyJSON, parseJSON } from "./json.js";
import { StatePair } from "./pair.js";
import type { ResidentStates } from "./resident.js";
import { decodeState, encodeState, hasSymbol } from "./state.js";
import type { Event } from "./types.js";
import { checkDefinition, refusePromise } from "./validation.js";

/** An event as a fold receives it. It may be in flight, so it has no position or timestamp. */
export type FoldedEvent<E extends Event = Event> = E & { tags: readonly string[]; quantity: number };

/** Reduces the events of an item to a state. */
export interface FoldDefinition<E extends Event, State> {
  /** The types to fold. Without any, it folds all. */
  types?: readonly E["type"][];
  initialState: State;
  /** May change `state` and return it. */
  evolve(state: State, event: FoldedEvent<E>): State;
}

/** The result of Client.defineFold. */
export interface Fold<State = unknown> extends FoldDefinition<any, State> {
  /** Returns the item of the fold's events that have all of `tags`. */
  select(...tags: string[]): FoldItem<State>;
}

/** A query item whose events are folded to a State. */
export interface FoldItem<State = unknown> {
  readonly fold: Fold<State>;
  readonly tags: readonly string[];
}

/** Throws `invalid_argument` for an unknown field: with `type` for `types`, a fold would count all events. */
export function checkFold(subject: string, fold: Fold): void {
  checkDefinition(subject, fold, { types: true, initialState: true, evolve: true, select: true });
}

/** A longer state becomes resident. Encoding it for every decision would cost more than the decision. */
const MAX_ENCODED_LENGTH = 128;
/** A larger resident state is not passed to other workers, which fold it from the log. */
const MAX_EXPORTED_SIZE = 8192;

/** The state of one item in a task. `state` is an encoding, the name of a resident state, or absent for the initial one. */
export interface Slot {
  fold: string;
  tags: readonly string[];
  state?: string;
}

/** Runs one fold of a registered decider. No slot that it receives has a lost state. */
export class FoldRunner {
  /** Is never folded into. */
  readonly #initialPair: StatePair;
  readonly #evolver: Evolver<WireEvent>;

  constructor(
    private readonly name: string,
    private readonly fold: Fold,
    private readonly guard: StateGuard,
    private readonly residents: ResidentStates,
    trustsDecide: boolean,
  ) {
    const { initialState } = fold;
    this.#initialPair = new StatePair(initialState, initialState);
    this.#evolver = new Evolver(`evolve of fold "${name}"`, initialState, this.#applyEvent, guard, trustsDecide);
  }

  /** Returns the state of `slot`. Its caller must undo any change to it. */
  readPair(slot: Slot): StatePair {
    if (slot.state === undefined) return this.#initialPair;
    return this.residents.findState(slot.state)?.pair ?? this.#createPair(slot);
  }

  /** Returns the name of a copy of the resident state of `slot`. */
  copyState(slot: Slot): string {
    const { itemKey, pair } = this.residents.findState(slot.state)!;
    return this.residents.addState(itemKey, this.guard.copyPair(pair));
  }

  /** Returns the encoding of the resident state of `slot`, or null if no other worker can use it. */
  exportState(slot: Slot): string | null {
    const resident = this.residents.findState(slot.state);
    if (!resident) return null;
    const text = resident.isUnexportable ? null : this.#encodePair(resident.pair, MAX_EXPORTED_SIZE);
    resident.isUnexportable = text === null;
    return text;
  }

  selectEvents({ tags }: Slot, events: readonly WireEvent[]): WireEvent[] {
    const { types } = this.fold;
    return events.filter(
      (event) => (!types?.length || types.includes(event.type)) && tags.every((tag) => event.tags?.includes(tag)),
    );
  }

  /** Returns the state of `slot` after the first `stepCount` of `steps`. A resident state changes, also if this throws. */
  foldSteps(slot: Slot, steps: WireEvent[][]): { state: string; stepCount: number } {
    const { residents } = this;
    const resident = residents.findState(slot.state);
    const pair = resident?.pair ?? this.#createPair(slot);
    const stepCount = this.#evolver.foldSteps(pair, steps);
    if (resident) {
      residents.recordChange(slot.state!);
      return { state: slot.state!, stepCount };
    }
    const text = this.#encodePair(pair, MAX_SMALL_SIZE);
    const isShort = text !== null && text.length <= MAX_ENCODED_LENGTH;
    return { state: isShort ? text : residents.addState(getItemKey(slot), pair), stepCount };
  }

  #createPair({ state }: Slot): StatePair {
    if (state === undefined) return new StatePair(this.#initialPair.state, this.#initialPair.state);
    return new StatePair(decodeState(state, this.guard), decodeState(state, this.guard));
  }

  /** Returns null if the state is too large or too deep, or has an identity that an encoding cannot keep. */
  #encodePair(pair: StatePair, maxSize: number): string | null {
    const { guard } = this;
    guard.scanPair(pair);
    if (pair.size > maxSize || pair.shared.some(({ node }) => guard.findIndex(node) === undefined)) return null;
    try {
      const text = encodeState(pair.state, guard);
      return hasSymbol(text) ? null : text;
    } catch (error) {
      if (error instanceof RangeError) return null;
      throw error;
    }
  }

  readonly #applyEvent = (state: unknown, event: WireEvent): unknown => {
    try {
      return refusePromise("evolve", this.fold.evolve(state, normalizeEvent(event)));
    } catch (cause) {
      const subject = `an event of type "${event.type}" with the tags ${JSON.stringify(event.tags ?? [])}`;
      throw new Error(`evolve of fold "${this.name}" failed with ${formatCause(cause)}, on ${subject}`, { cause });
    }
  };
}

/** Identifies the item of `slot`. */
export function getItemKey({ fold, tags }: Slot): string {
  return JSON.stringify([fold, tags]);
}

/** Returns the distinct tags in order. For the few tags of an event, insertion is faster than sort. */
function sortTags(tags: readonly string[] = []): string[] {
  const sorted: string[] = [];
  for (const tag of tags) {
    if (sorted.includes(tag)) continue;
    let index = sorted.length;
    for (; index > 0 && sorted[index - 1]! > tag; index--) sorted[index] = sorted[index - 1]!;
    sorted[index] = tag;
  }
  return sorted;
}

/** Returns a copy, which a fold may change, in the one form that an event has from a decision and from the log. */
function normalizeEvent(wireEvent: WireEvent): FoldedEvent {
  const { type, tags, metadata, quantity } = wireEvent;
  const data = wireEvent.dataBase64 ? embedData(decodeEvent(wireEvent).data as Uint8Array) : copyJSON(wireEvent.data);
  checkQuantity(wireEvent);
  const event: FoldedEvent = { type, tags: sortTags(tags), quantity: quantity ?? 1 };
  if (data !== undefined) event.data = data;
  const names = metadata && Object.keys(metadata).sort();
  if (names?.length) event.metadata = Object.fromEntries(names.map((name) => [name, metadata![name]!]));
  return event;
}

/** Returns the JSON value of `bytes` if a read would. A scalar between whitespace stays binary. */
function embedData(bytes: Uint8Array): unknown {
  try {
    const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
    const data = parseJSON(text);
    return (typeof data === "object" && data !== null) || text === text.trim() ? data : bytes;
  } catch {
    return bytes;
  }
}
