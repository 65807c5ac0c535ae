import { checkQuantity, decodeEvent, type WireEvent } from "./codec.js";
import type { Constants } from "./constants.js";
import { discoverInPair, discoverInTrials, isSmallState } from "./discovery.js";
import { formatCause } from "./error.js";
import type { StateSource } from "./guard.js";
import { copyJSON, parseJSON } from "./json.js";
import { copyPair, type StatePair, type VisitShared } from "./pair.js";
import type { RepeatCall } from "./repetition.js";
import type { ResidentState, ResidentStates } from "./resident.js";
import { listChanged, listNodes } from "./snapshot.js";
import { decodeState, encodeState, hasSymbol, Traversal } from "./state.js";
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
const MAX_ENCODED_VALUE_COUNT = 8192;

/** `decide` gets a view of a larger initial state. */
const MAX_COPIED_VALUE_COUNT = 64;

/** The state of one item in a task. `state` is an encoding, the name of a resident state, or absent for the initial one. */
export interface Slot {
  fold: string;
  tags: readonly string[];
  state?: string;
}

/** Runs one fold of a registered decider. No slot that it receives has a lost state. */
export class FoldRunner {
  readonly #hasLargeInitialState: boolean;
  /** Backs the views of the initial state. It was copied when the constants had `templateCount`. */
  #initial?: { pair: StatePair; templateCount: number };

  constructor(
    private readonly name: string,
    private readonly fold: Fold,
    private readonly constants: Constants,
    private readonly residents: ResidentStates,
  ) {
    const traversal = new Traversal(MAX_COPIED_VALUE_COUNT);
    encodeState(fold.initialState, undefined, traversal);
    this.#hasLargeInitialState = traversal.remainingCount < 0;
  }

  getSource(slot: Slot): StateSource {
    const isLargeInitial = slot.state === undefined && this.#hasLargeInitialState;
    const pair = isLargeInitial ? this.#getInitialPair() : this.residents.findState(slot.state)?.pair;
    return { pair, copyState: (visitShared) => this.#readState(slot, visitShared) };
  }

  /** Returns a private copy of the state of `slot`. */
  #readState({ state }: Slot, visitShared?: VisitShared): unknown {
    if (state === undefined) return this.constants.copyTemplates(this.fold.initialState, undefined, visitShared);
    const pair = this.residents.findState(state)?.pair;
    return pair ? copyPair(pair, visitShared)[0] : decodeState(state, this.constants, visitShared);
  }

  #getInitialPair(): StatePair {
    const { templateCount } = this.constants;
    if (this.#initial?.templateCount !== templateCount) {
      const copyState = () => this.constants.copyTemplates(this.fold.initialState);
      this.#initial = { pair: [copyState(), copyState()], templateCount };
    }
    return this.#initial.pair;
  }

  /** Returns the name of a copy of the resident state of `slot`. */
  copyState(slot: Slot): string {
    const { itemKey, pair } = this.residents.findState(slot.state)!;
    return this.residents.addState(itemKey, copyPair(pair));
  }

  /** Returns the encoding of the resident state of `slot`, or null if no other worker can use it. */
  exportState(slot: Slot): string | null {
    const resident = this.residents.findState(slot.state);
    if (!resident) return null;
    const { pair, isUnexportable } = resident;
    const text = isUnexportable ? null : this.#encodePair(pair[0], () => pair[1]).text;
    resident.isUnexportable = text === null;
    return text;
  }

  selectEvents({ tags }: Slot, events: readonly WireEvent[]): WireEvent[] {
    const { types } = this.fold;
    return events.filter(
      (event) => (!types?.length || types.includes(event.type)) && tags.every((tag) => event.tags?.includes(tag)),
    );
  }

  /** Returns the state of `slot` after `events`. A resident state changes, also if this throws. */
  foldEvents(slot: Slot, events: readonly WireEvent[]): string {
    let name = slot.state;
    for (let index = 0; index < events.length;) {
      const [current, resident] = [{ ...slot, state: name }, this.residents.findState(name)];
      // A small state is scanned after each event, which finds a module-level object before the next event can change it.
      // Each batch costs a comparison of the constants, so beside large ones, trials do those scans.
      const isSmall = !resident || (resident.isSmall ??= isSmallState(this.constants, resident.pair[0]));
      const batch = events.slice(index, (index += isSmall && this.constants.isSmall ? 1 : events.length));
      if (isSmall && batch.length > 1)
        discoverInTrials(this.constants, batch.length, (eventCount) =>
          this.#createFold(() => this.#readState(current), batch.slice(0, eventCount)),
        );
      if (resident) name = this.#foldResident(name!, resident, batch, name !== slot.state && index >= events.length);
      else name = this.#foldBatch(current, batch);
    }
    return name!;
  }

  /** Returns the new state. `endsFirstStep` is set for the last events of the step that has made the state resident. */
  #foldResident(name: string, resident: ResidentState, events: readonly WireEvent[], endsFirstStep: boolean): string {
    const [state, twin] = resident.pair;
    const copyTwin = () => this.constants.copyOwnNodes(twin);
    const next = this.#applyEvents(state, events, copyTwin);
    const computeTwin = () => events.reduce(this.#repeatEvent, twin);
    // Checks a new state, and discovers its module-level objects, whatever its size.
    // The encoding precedes the twin's fold, so that it reveals an object that gets the events twice.
    const encoded = endsFirstStep ? this.#encodePair(next, computeTwin) : undefined;
    // The state has been large only within this step, so its later events are scanned again.
    if (encoded && isShortText(encoded.text)) return (this.residents.dropState(name), encoded.text!);
    resident.pair = encoded?.pair ?? [next, computeTwin()];
    resident.isSmall &&= discoverInPair(this.constants, resident.pair);
    this.residents.recordChange(name);
    return name;
  }

  /** Returns a call that folds `events` into `getState()`. */
  #createFold(getState: () => unknown, events: readonly WireEvent[]): RepeatCall {
    return (mapState) =>
      events.reduce((state, event, index) => this.#applyEvent(mapState(state, index > 0), event), getState());
  }

  /** Returns the state of `slot`, which is not resident, after `events`. */
  #foldBatch(slot: Slot, events: readonly WireEvent[]): string {
    const computeTwin = () => events.reduce(this.#repeatEvent, this.#readState(slot));
    const state = this.#applyEvents(this.#readState(slot), events, () => this.#readState(slot));
    if (typeof state === "number" || typeof state === "boolean") return encodeState(state);
    const { text, pair } = this.#encodePair(state, computeTwin);
    if (isShortText(text)) return text!;
    return this.residents.addState(getItemKey(slot), pair);
  }

  /** `text` is null if the state is too large or too deep, or has an identity that an encoding cannot keep. */
  #encodePair(state: unknown, computeTwin: () => unknown): { text: string | null; pair: StatePair } {
    const { constants } = this;
    const traversal = new Traversal(MAX_ENCODED_VALUE_COUNT);
    let text: string;
    try {
      text = encodeState(state, constants, traversal);
    } catch (error) {
      if (error instanceof RangeError) return { text: null, pair: [state, computeTwin()] };
      throw error;
    }
    const nodes = [...traversal.nodeIndexes.keys()];
    const snapshots = traversal.remainingCount < 0 && constants.takeOwnSnapshots(state);
    const twin = nodes.length > 0 ? computeTwin() : state;
    if (snapshots) {
      const twinNodes = constants.takeOwnSnapshots(twin);
      const common = [...snapshots.values()].filter(({ node }) => twinNodes.has(node));
      const changed = listNodes(listChanged(common));
      if (changed.length > 0) this.#refuseChanges(changed);
      constants.watchNodes(state, listNodes(common));
      return { text: null, pair: [state, twin] };
    }
    const twinTraversal = nodes.length > 1 ? new Traversal() : undefined;
    if (twinTraversal) encodeState(twin, constants, twinTraversal);
    const shared = nodes.filter((node) => node === twin || twinTraversal?.nodeIndexes.has(node));
    if (shared.length > 0 && encodeState(state, constants) !== text)
      this.#refuseChanges(shared.filter((node) => traversal.hasChanged(node)));
    constants.watchNodes(state, shared);
    // A new template drops the resident states, but the gateway keeps the encoded ones.
    const isLocal =
      shared.length > 0 ||
      hasSymbol(text) ||
      constants.mayShareTemplate(state, traversal.constantNodes, this.fold.initialState);
    return { text: isLocal ? null : text, pair: [state, twin] };
  }

  /** The twin's fold has changed the module-level `nodes`. So has the state's fold, and their earlier contents are unknown. */
  #refuseChanges(nodes: object[]): never {
    for (const node of nodes) this.constants.markCorrupted(node);
    throw new TypeError(`evolve of fold "${this.name}" changes an object outside its state; expected a copy of it`);
  }

  /**
   * Applies `events`, and compares the constants. `getTwin` returns a new copy of `state` as it was before `events`,
   * since a failed call may have changed `state`.
   */
  #applyEvents(state: unknown, events: readonly WireEvent[], getTwin: () => unknown): unknown {
    let index = 0;
    try {
      for (; index < events.length; index++) state = this.#applyEvent(state, events[index]!);
      return state;
    } catch (error) {
      const getState = () => events.slice(0, index).reduce(this.#repeatEvent, getTwin());
      this.#recordFrozenTargets(getState, events[index]!, error);
      throw error;
    } finally {
      // A ConstantChange replaces an exception, which may be an effect of that change.
      this.constants.checkChanges((mapState) => this.#createFold(getTwin, events.slice(0, index + 1))(mapState));
    }
  }

  /** Applies an event that has succeeded on the twin of `state`. It can fail on a constant that a later event has frozen since. */
  readonly #repeatEvent = (state: unknown, event: WireEvent): unknown => {
    try {
      return this.#applyEvent(state, event);
    } catch (error) {
      this.#recordFrozenTargets(() => state, event, error);
      throw error;
    }
  };

  #recordFrozenTargets(getState: () => unknown, event: WireEvent, error: unknown): void {
    const evolve = (copy: unknown) => this.fold.evolve(copy, normalizeEvent(event));
    this.constants.recordFrozenTargets(getState, evolve, (error as Error).cause);
  }

  readonly #applyEvent = (state: unknown, event: WireEvent): unknown => {
    try {
      const copiesNested = this.constants.allowsNestedCopies(state);
      const next = refusePromise("evolve", this.fold.evolve(state, normalizeEvent(event)));
      return this.constants.detachState(next, state, this.fold.initialState, copiesNested);
    } catch (cause) {
      const subject = `an event of type "${event.type}" with the tags ${JSON.stringify(event.tags ?? [])}`;
      throw new Error(`evolve of fold "${this.name}" failed with ${formatCause(cause)}, on ${subject}`, { cause });
    }
  };
}

function isShortText(text: string | null): boolean {
  return text !== null && text.length <= MAX_ENCODED_LENGTH;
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
