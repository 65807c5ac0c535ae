// For deterministic rules, `decide` gets what the plain loop gives: a new initial state with all events folded.
// An application's object is opaque here. So one that `decide` may have changed is never used again.

import { TagstoreError } from "./error.js";
import { estimateByteCount } from "./json.js";
import { refusePromise } from "./validation.js";

/** Beyond either bound a state caches no events, and is folded anew from the log. A worker has 5 s for a task. */
const MAX_CACHED_BYTES = 64 << 20;
export const MAX_REFOLD_MS = 500;
/** The size of a state without cached events is unknown. That of its events counts up to this value. */
const MAX_UNCACHED_ESTIMATE_BYTES = 4 << 20;
/** The estimated memory of a state, apart from its events. */
export const BASE_STATE_BYTES = 1024;
/** A refold is logged from either value on. With trustsDecide refolds are rare, so only their time counts. */
const SLOW_REFOLD_EVENT_COUNT = 1000;
const SLOW_REFOLD_MS = 50;

type Primitive = string | number | bigint | boolean | symbol | null | undefined;

/** A function that returns a new state, or a primitive. */
export type InitialState<State> =
  (() => State) | (unknown extends State ? State : [Extract<State, Primitive>] extends [never] ? never : State);

/** The fields that define a state, in a fold and in the decider of Client.decide. */
export interface StateDefinition<State, FoldedEvent> {
  /** A function that returns a new state, or a primitive. For an object, write `() => ({ ... })`. */
  initialState: InitialState<State>;
  /** May change `state` and return it, and may keep or change `event`. */
  evolve(state: State, event: FoldedEvent): State;
  /**
   * Returns a copy that shares nothing which `evolve` or `decide` changes.
   * Without it, a state that is no primitive is folded anew for each execution of `decide`.
   */
  clone?(state: State): State;
}

/** Calls the functions of a StateDefinition. */
export interface StateRules<Input> {
  /** Names the definition in messages. */
  subject: string;
  trustsDecide: boolean;
  createState(): unknown;
  /** Passes a copy of `event` to the application, since the original is cached. */
  evolve(state: unknown, event: Input): unknown;
  clone?(state: unknown): unknown;
}

export function isPrimitive(value: unknown): value is Primitive {
  return value === null || (typeof value !== "object" && typeof value !== "function");
}

/** Throws `invalid_argument` for an object, which all calls and items would share. */
export function checkInitialState(subject: string, initialState: unknown): void {
  if (isPrimitive(initialState) || typeof initialState === "function") return;
  throw new TagstoreError(
    "invalid_argument",
    `initialState of ${subject} is an object; expected a primitive or a function that returns a new state. ` +
      `Replace "initialState: { ... }" with "initialState: () => ({ ... })"; see "Upgrade" in CHANGELOG.md`,
  );
}

/** `copyEvent` returns the event that the application gets. The result ignores later changes to `definition`. */
export function createStateRules<Input, FoldedEvent>(
  subject: string,
  definition: StateDefinition<any, FoldedEvent>,
  copyEvent: (event: Input) => FoldedEvent,
  trustsDecide = false,
): StateRules<Input> {
  const { initialState, evolve, clone } = definition;
  checkInitialState(subject, initialState);
  return {
    subject,
    trustsDecide: trustsDecide === true,
    createState: () =>
      typeof initialState === "function" ? refusePromise("initialState", initialState.call(definition)) : initialState,
    evolve: (state, event) => refusePromise("evolve", evolve.call(definition, state, copyEvent(event))),
    clone: clone && ((state) => refusePromise("clone", clone.call(definition, state))),
  };
}

/** Stands for a state that must be folded from the cached events before its next use. */
const UNFOLDED = Symbol();
/** Stands for a new initial state. */
const INITIAL = Symbol();

/** The state of one query item. After an exception of foldEvents it must be discarded. */
export class FoldedState<Input> {
  #state: unknown = UNFOLDED;
  /** The last primitive state, or INITIAL. */
  #base: unknown = INITIAL;
  /** The events after #base. Absent beyond the bounds, and if `clone` makes them unnecessary. */
  #events?: Input[] = [];
  /** The size of the events after #base, and the time that their fold took. */
  #byteCount = 0;
  #foldMs = 0;
  /** Further states with the same events, each for one execution of `decide`. */
  #spares: unknown[] = [];

  constructor(private readonly rules: StateRules<Input>) {}

  static fromPrimitive<Input>(rules: StateRules<Input>, state: Primitive): FoldedState<Input> {
    const folded = new FoldedState(rules);
    folded.#state = folded.#base = state;
    return folded;
  }

  /** True once the state has been given away and its events are not cached. The caller must start again from the log. */
  get isLost(): boolean {
    return this.#state === UNFOLDED && !this.#events;
  }

  /** Estimates the memory by the events, also if they are not cached, since the state itself cannot be measured. */
  get byteCount(): number {
    return this.#events ? this.#byteCount : Math.min(this.#byteCount, MAX_UNCACHED_ESTIMATE_BYTES);
  }

  /** The state in a box, if it is a primitive. */
  findPrimitive(): { value: Primitive } | undefined {
    return this.#state !== UNFOLDED && isPrimitive(this.#state) ? { value: this.#state } : undefined;
  }

  /** Makes the next `takeCount` calls of takeState need no refold. It must precede the first call of foldEvents. */
  addSpares(takeCount: number): void {
    if (this.#needsRefolds) this.#spares = Array.from({ length: takeCount }, () => this.#createBase());
  }

  /** Estimates the refolds for `takeCount` calls of takeState and then one of foldEvents. Infinity means a lost state. */
  estimateRefoldMs(takeCount: number): number {
    const missingCount = this.#needsRefolds && !this.findPrimitive() ? Math.max(takeCount - this.#spares.length, 0) : 0;
    const refoldCount = missingCount + (this.#state === UNFOLDED ? 1 : 0);
    return refoldCount > 0 && !this.#events ? Infinity : refoldCount * this.#foldMs;
  }

  /** The state must not be lost. The caller must not change `events` afterwards. */
  foldEvents(events: readonly Input[]): void {
    if (events.length === 0) return;
    for (const index of this.#spares.keys())
      for (const event of events) this.#spares[index] = this.rules.evolve(this.#spares[index], event);
    let state = this.#getState();
    const startTime = performance.now();
    for (const event of events) {
      state = this.rules.evolve(state, event);
      if (isPrimitive(state)) {
        this.#base = state;
        if (this.#events?.length !== 0) this.#events = [];
        this.#byteCount = this.#foldMs = 0;
      } else {
        this.#events?.push(event);
        if (this.#events || this.#byteCount < MAX_UNCACHED_ESTIMATE_BYTES) this.#byteCount += estimateByteCount(event);
      }
    }
    this.#state = state;
    if (isPrimitive(state)) return;
    this.#foldMs += performance.now() - startTime;
    if (this.rules.clone || this.#byteCount >= MAX_CACHED_BYTES || this.#foldMs >= MAX_REFOLD_MS)
      this.#events = undefined;
  }

  /** Returns a state for one execution of `decide`. The state must not be lost. */
  takeState(): unknown {
    if (this.#spares.length > 0) return this.#spares.pop();
    const state = this.#getState();
    if (isPrimitive(state) || this.rules.trustsDecide) return state;
    if (this.rules.clone) return this.rules.clone(state);
    this.#state = UNFOLDED;
    return state;
  }

  /** Logs, once per definition, that the caller replaces this state with a fold of the log. */
  reportRefoldFromLog(): void {
    reportSlowRefold(this.rules, "the log, because its events exceed the cache or take too long");
  }

  /** Returns an independent copy, or nothing without `clone` and cached events. The copy is used first, so it needs no refold. */
  copyState(): FoldedState<Input> | undefined {
    if (!this.#events && !this.rules.clone) return undefined;
    const copy = new FoldedState(this.rules);
    copy.#events = this.#events?.slice();
    copy.#state = this.#events ? this.#state : this.rules.clone!(this.#state);
    if (this.#events) this.#state = UNFOLDED;
    copy.#spares = this.#spares.splice(0);
    copy.#base = this.#base;
    copy.#byteCount = this.#byteCount;
    copy.#foldMs = this.#foldMs;
    return copy;
  }

  get #needsRefolds(): boolean {
    return !this.rules.clone && !this.rules.trustsDecide;
  }

  #createBase(): unknown {
    return this.#base === INITIAL ? this.rules.createState() : this.#base;
  }

  #getState(): unknown {
    if (this.#state !== UNFOLDED) return this.#state;
    const { rules } = this;
    const events = this.#events!;
    let state = this.#createBase();
    if (events.length === 0) return (this.#state = state);
    const startTime = performance.now();
    for (const event of events) state = rules.evolve(state, event);
    this.#foldMs = performance.now() - startTime;
    if ((events.length >= SLOW_REFOLD_EVENT_COUNT && !rules.trustsDecide) || this.#foldMs >= SLOW_REFOLD_MS)
      reportSlowRefold(rules, `${events.length} events, which took ${this.#foldMs.toFixed(1)} ms`);
    return (this.#state = state);
  }
}

const reportedSubjects = new Set<string>();

function reportSlowRefold({ subject, trustsDecide }: StateRules<never>, source: string): void {
  if (reportedSubjects.has(subject)) return;
  reportedSubjects.add(subject);
  const alternative = trustsDecide ? "" : ", or set trustsDecide if decide changes no state";
  console.warn(`tagstore: a state of ${subject} is folded anew from ${source}; add a clone function${alternative}`);
}
