import { checkQuantity, decodeEvent, type WireEvent } from "./codec.js";
import { formatCause } from "./error.js";
import { copyJSON, parseJSON } from "./json.js";
import { checkInitialState, createStateRules, type StateDefinition, type StateRules } from "./state.js";
import type { Event } from "./types.js";
import { checkDefinition, checkTypes } from "./validation.js";

/** An event as a fold receives it. It may be in flight, so it has no position or timestamp. */
export type FoldedEvent<E extends Event = Event> = E & { tags: readonly string[]; quantity: number; erased?: true };

/** The members of the union E that can have one of the types Type. An empty list selects all. */
type EventOfType<E extends Event, Type> = [Type] extends [never]
  ? E
  : E extends unknown
    ? [E["type"] & Type] extends [never]
      ? never
      : E
    : never;

/** Reduces the events of an item to a state. */
export interface FoldDefinition<E extends Event, State, Type extends E["type"] = E["type"]> extends StateDefinition<
  State,
  FoldedEvent<EventOfType<E, NoInfer<Type>>>
> {
  /** The types to fold. Without any, it folds all. */
  types?: readonly Type[];
}

/** The result of Client.defineFold. */
export interface Fold<State = unknown> {
  types?: readonly string[];
  initialState: State | (() => State);
  evolve(state: State, event: any): State;
  clone?(state: State): State;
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
  checkDefinition(subject, fold, { types: true, initialState: true, evolve: true, clone: true, select: true });
  checkTypes(subject, fold.types);
  checkInitialState(subject, fold.initialState);
}

/** Implements Client.defineFold. */
export function createFold<State>(definition: Omit<Fold<State>, "select">): Fold<State> {
  checkFold("the fold", definition as Fold);
  // A spread omits the getters and methods of a class.
  const { types, initialState, evolve, clone } = definition;
  const select = (...tags: string[]) => ({ fold, tags });
  const fold: Fold<State> = { ...definition, types, initialState, evolve, clone, select };
  return Object.setPrototypeOf(fold, Object.getPrototypeOf(definition));
}

/** Returns the rules of `fold`. An exception of their `evolve` names `subject` and the event. */
export function createFoldRules(subject: string, fold: Fold, trustsDecide?: boolean): StateRules<WireEvent> {
  const rules = createStateRules(subject, fold, normalizeEvent, trustsDecide);
  const evolve = (state: unknown, event: WireEvent) => {
    try {
      return rules.evolve(state, event);
    } catch (cause) {
      const input = `an event of type "${event.type}" with the tags ${JSON.stringify(event.tags ?? [])}`;
      throw new Error(`evolve of ${subject} failed with ${formatCause(cause)}, on ${input}`, { cause });
    }
  };
  return { ...rules, evolve };
}

/** Returns the events that match the item of `fold` and `tags`. */
export function selectEvents<E extends Event>(
  { types }: Pick<Fold, "types">,
  tags: readonly string[],
  events: readonly E[],
): E[] {
  return events.filter(
    (event) => (!types?.length || types.includes(event.type)) && tags.every((tag) => event.tags?.includes(tag)),
  );
}

/** Gives the store's order, that of UTF-8. The operator < compares UTF-16, which differs from U+E000 on. */
function compareNames(first: string, second: string): number {
  let index = 0;
  while (index < first.length && first.charCodeAt(index) === second.charCodeAt(index)) index++;
  return (first.codePointAt(index) ?? -1) - (second.codePointAt(index) ?? -1);
}

/** Returns the distinct tags in order. For the few tags of an event, insertion is faster than sort. */
function sortTags(tags: readonly string[] = []): string[] {
  const sorted: string[] = [];
  for (const tag of tags) {
    if (sorted.includes(tag)) continue;
    let index = sorted.length;
    for (; index > 0 && compareNames(sorted[index - 1]!, tag) > 0; index--) sorted[index] = sorted[index - 1]!;
    sorted[index] = tag;
  }
  return sorted;
}

/** Returns a copy, which a fold may change, in the one form that an event has from a decision and from the log. */
function normalizeEvent(wireEvent: WireEvent): FoldedEvent {
  const { type, tags, metadata, quantity, erased } = wireEvent;
  const data = wireEvent.dataBase64 ? embedData(decodeEvent(wireEvent).data as Uint8Array) : copyJSON(wireEvent.data);
  checkQuantity(wireEvent);
  const event: FoldedEvent = { type, tags: sortTags(tags), quantity: quantity ?? 1 };
  if (erased) event.erased = true;
  if (data !== undefined) event.data = data;
  const names = metadata && Object.keys(metadata).sort(compareNames);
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
