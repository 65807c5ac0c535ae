import { checkQuantity, decodeEvent, encodeEvent, encodeJSON, type WireEvent } from "./codec.js";
import type { Decision } from "./decide.js";
import { TagstoreError } from "./error.js";
import { decodeState, encodeState, isPlainJSON } from "./state.js";
import type { Event } from "./types.js";

/** A reply ends at this length or after this time, and the gateway sends the remaining steps again. */
const FULL_REPLY_LENGTH = 2 << 20;
const MAX_TASK_DURATION_MS = 50;
/** Keeps the UTF-8 of a reply within the gateway's limit of 24 MiB. */
const MAX_LINE_LENGTH = 6 << 20;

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

/** One state per item, in order. */
export type States<Items extends readonly FoldItem[]> = {
  [Index in keyof Items]: Items[Index] extends FoldItem<infer State> ? State : never;
};

/**
 * The rules for one command type. They must be pure and synchronous: they may run several times per command,
 * in any process with the same code. Commands and results are JSON values. Put time and randomness in the command.
 */
export interface CommandDecider<E extends Event, Command, Items extends readonly FoldItem[], Result> {
  name: string;
  /** Must change with any configuration that the rules read. */
  version?: string;
  /** Every fold that `query` uses, under any name. */
  folds: Readonly<Record<string, Fold>>;
  /** Returns the items on which the decision depends. */
  query(command: Command): Items;
  /** Returning no events refuses the command. */
  decide(command: Command, states: States<Items>): Decision<E, Result>;
}

/** The work that a gateway sends; see docs/workers.md. */
export interface Task {
  slots: Slot[];
  steps: ({ query: unknown } | { slots: number[]; events: WireEvent[] } | { slots: number[]; command: unknown })[];
}

interface Slot {
  fold: string;
  tags: string[];
  state?: string;
}

/** Runs the functions of a decider. It keeps nothing between tasks. */
export class Rules {
  readonly #foldNames = new Map<Fold, string>();
  /** The encoded initial state of each fold, by name. */
  readonly initialStates = new Map<string, string>();

  constructor(readonly decider: CommandDecider<Event, unknown, readonly FoldItem[], unknown>) {
    for (const [name, fold] of Object.entries(decider.folds)) {
      this.#foldNames.set(fold, name);
      this.initialStates.set(name, encodeState(fold.initialState));
    }
  }

  /** Returns the query of `command` in the form of the protocol. */
  selectItems(command: unknown): object[] {
    return this.decider.query(command).map(({ fold, tags }, index) => {
      const name = this.#foldNames.get(fold);
      if (name !== undefined) return { fold: name, tags };
      throw new TagstoreError("invalid_argument", `the fold of item ${index} of the query is not in folds`);
    });
  }

  /** Returns the reply to the first steps of `task`, one line for each. A step that fails changes no slot. */
  runTask({ slots, steps }: Task): string {
    const deadline = performance.now() + MAX_TASK_DURATION_MS;
    let reply = "";
    for (const step of steps) {
      try {
        reply += this.#runStep(step, slots) + "\n";
      } catch (error) {
        reply += JSON.stringify({ error: `${error}` }) + "\n";
      }
      if (reply.length >= FULL_REPLY_LENGTH || performance.now() >= deadline) break;
    }
    return reply;
  }

  #runStep(step: Task["steps"][number], taskSlots: Slot[]): string {
    if ("query" in step) return encodeJSON({ items: this.selectItems(step.query) });
    const slots = step.slots.map((index) => taskSlots[index]!);
    const { events, fields } = "events" in step ? { ...step, fields: "" } : this.#runCommand(step.command, slots);
    const states = slots.map((slot) => this.#foldEvents(slot, events));
    const line = `{${fields}"states":${JSON.stringify(states)}}`;
    if (line.length > MAX_LINE_LENGTH)
      throw new RangeError(`the events and states have ${line.length} characters; the maximum is ${MAX_LINE_LENGTH}`);
    slots.forEach((slot, index) => (slot.state = states[index] ?? slot.state));
    return line;
  }

  /** Returns the decision as fields of a reply, and its events in the form in which a gateway will send them. */
  #runCommand(command: unknown, slots: Slot[]): { events: WireEvent[]; fields: string } {
    const decision = this.decider.decide(
      command,
      slots.map((slot) => this.#copyState(slot)),
    );
    if (decision instanceof Promise) {
      decision.catch(() => {}); // The error below replaces its outcome.
      throw new TypeError("decide returned a promise; expected a synchronous function");
    }
    const { events = [], limits, result } = decision;
    if (result !== undefined && !isPlainJSON(result, false)) throw new TypeError("the result is not a JSON value");
    const wireEvents = events.map(encodeEvent);
    const encoded = encodeJSON({ events: wireEvents, limits, result });
    return {
      events: isPlainJSON(wireEvents, true) ? wireEvents : JSON.parse(encoded).events,
      fields: encoded.slice(1, -1) + ",",
    };
  }

  /** Returns the state of `slot` after the matching `events`, or null if none matches. */
  #foldEvents(slot: Slot, events: WireEvent[]): string | null {
    const fold = this.decider.folds[slot.fold]!;
    const matching = events.filter(
      ({ type, tags }) =>
        (!fold.types?.length || fold.types.includes(type)) && slot.tags.every((tag) => tags?.includes(tag)),
    );
    if (matching.length === 0) return null;
    let state = this.#copyState(slot);
    for (const event of matching) state = fold.evolve(state, normalizeEvent(event));
    return encodeState(state);
  }

  #copyState({ fold, state }: Slot): unknown {
    return decodeState(state ?? this.initialStates.get(fold)!);
  }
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

function copyJSON<Value>(value: Value): Value {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(copyJSON) as Value;
  const copy = { ...value };
  for (const name in copy) copy[name] = copyJSON(copy[name]);
  return copy;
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
    const data = JSON.parse(text);
    return (typeof data === "object" && data !== null) || text === text.trim() ? data : bytes;
  } catch {
    return bytes;
  }
}
