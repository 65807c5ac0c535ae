import { checkQuantity, decodeEvent, type WireEvent } from "./codec.js";
import { Constants } from "./constants.js";
import { isNode, takeSnapshots } from "./graph.js";
import { copyJSON, parseJSON } from "./json.js";
import { decodeState, encodeState } from "./state.js";
import type { Event } from "./types.js";
import { checkDefinition, refusePromise } from "./validation.js";

/** An event as a fold receives it. It may be in flight, so it has no position or timestamp. */
export type FoldedEvent<E extends Event = Event> = E & { tags: readonly string[]; quantity: number };

/** Reduces the events of an item to a state. */
export interface FoldDefinition<E extends Event, State> {
  /** The types to fold. Without any, it folds all. */
  types?: readonly E["type"][];
  initialState: State;
  /** Receives a private copy of `state`, which it may change and return. */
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

/** Runs one fold of a registered decider on encoded states. */
export class FoldRunner {
  readonly constants: Constants;

  constructor(
    readonly name: string,
    readonly fold: Fold,
  ) {
    this.constants = new Constants(fold.initialState);
  }

  /** Returns a private copy of the state that `text` encodes, or of the initial state. */
  decodeState(text?: string): unknown {
    return text === undefined ? this.constants.createInitialState() : decodeState(text, this.constants);
  }

  /** Returns the encoded state after those of `events` that match `tags`, or null if none does. */
  foldEvents(text: string | undefined, tags: readonly string[], events: readonly WireEvent[]): string | null {
    const { types } = this.fold;
    const matching = events.filter(
      (event) => (!types?.length || types.includes(event.type)) && tags.every((tag) => event.tags?.includes(tag)),
    );
    if (matching.length === 0) return null;
    const computeState = () => this.constants.foldEvents(this.decodeState(text), matching, this.#applyEvent);
    const state = computeState();
    if (isNode(state)) this.#findConstants(state, computeState);
    return encodeState(state, this.constants);
  }

  /** An object that two independent runs both return exists outside the state. */
  #findConstants(state: object, computeState: () => unknown): void {
    const isConstant = (node: object) => this.constants.findIndex(node) !== undefined;
    const snapshots = takeSnapshots(state, isConstant);
    const shared = [...takeSnapshots(computeState(), isConstant).keys()].filter((node) => snapshots.has(node));
    if (shared.some((node) => snapshots.get(node)!.hasChanged()))
      throw new TypeError(`evolve of fold "${this.name}" changes an object outside its state; expected a copy of it`);
    for (const node of shared) this.constants.addValue(node);
  }

  readonly #applyEvent = (state: unknown, event: WireEvent): unknown => {
    try {
      return refusePromise("evolve", this.fold.evolve(state, normalizeEvent(event)));
    } catch (cause) {
      const subject = `an event of type "${event.type}" with the tags ${JSON.stringify(event.tags ?? [])}`;
      throw new Error(`evolve of fold "${this.name}" failed with ${cause}, on ${subject}`, { cause });
    }
  };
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
