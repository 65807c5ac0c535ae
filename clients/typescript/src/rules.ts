import { encodeEvent, encodeJSON, type WireEvent } from "./codec.js";
import { Constants } from "./constants.js";
import { checkDecision, type Decision } from "./decide.js";
import { TagstoreError } from "./error.js";
import { FoldRunner, type Fold, type FoldItem } from "./fold.js";
import { classifyJSON, copyJSON } from "./json.js";
import { decodeState } from "./state.js";
import { refusePromise } from "./validation.js";
import type { Event } from "./types.js";

/** A reply ends at this length or after this time, and the gateway sends the remaining steps again. */
const FULL_REPLY_LENGTH = 2 << 20;
const MAX_TASK_DURATION_MS = 50;
/** Keeps the UTF-8 of a reply within the gateway's limit of 24 MiB. */
const MAX_LINE_LENGTH = 6 << 20;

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
  steps: ({ query: unknown } | { slots: number[]; events: WireEvent[] } | RunStep)[];
}

interface RunStep {
  slots: number[];
  command: unknown;
  /** The exact encoding of a command that JSON only approximates. */
  attachment?: string;
}

/** An item in the form of the protocol. */
interface WireItem {
  fold: string;
  tags: readonly string[];
}

interface Slot extends WireItem {
  state?: string;
}

/** Runs the functions of a decider. It keeps nothing between tasks. */
export class Rules {
  readonly #foldNames = new Map<Fold, string>();
  readonly #runners = new Map<string, FoldRunner>();

  constructor(readonly decider: CommandDecider<Event, unknown, readonly FoldItem[], unknown>) {
    for (const [name, fold] of Object.entries(decider.folds)) {
      this.#foldNames.set(fold, name);
      this.#runners.set(name, new FoldRunner(name, fold));
    }
  }

  /** Returns the query of `command`. */
  selectItems(command: unknown): WireItem[] {
    return refusePromise("query", this.decider.query(command)).map(({ fold, tags }, index) => {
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
    if ("command" in step) {
      // Equal code does not imply equal rules, since the functions may capture configuration.
      const items = this.selectItems(copyCommand(step));
      if (!hasSameItems(items, slots)) {
        const error = `query returned ${JSON.stringify(items)}, and other items for the same command before`;
        return JSON.stringify({ error, isMismatch: true });
      }
    }
    const { events, fields } = "events" in step ? { ...step, fields: "" } : this.#runCommand(step, slots);
    const states = slots.map(({ fold, state, tags }) => this.#runners.get(fold)!.foldEvents(state, tags, events));
    const line = `{${fields}"states":${JSON.stringify(states)}}`;
    if (line.length > MAX_LINE_LENGTH)
      throw new RangeError(`the events and states have ${line.length} characters; the maximum is ${MAX_LINE_LENGTH}`);
    slots.forEach((slot, index) => (slot.state = states[index] ?? slot.state));
    return line;
  }

  /** Returns the decision as fields of a reply, and its events in the form in which a gateway will send them. */
  #runCommand(step: RunStep, slots: Slot[]): { events: WireEvent[]; fields: string } {
    const { events = [], limits, result } = checkDecision(refusePromise("decide", this.#callDecide(step, slots)));
    if (result !== undefined && classifyJSON(result) === "invalid")
      throw new TypeError("the result is not a JSON value");
    const wireEvents = events.map(encodeEvent);
    const encoded = encodeJSON({ events: wireEvents, limits, result });
    return {
      events: classifyJSON(wireEvents) === "exact" ? wireEvents : JSON.parse(encoded).events,
      fields: encoded.slice(1, -1) + ",",
    };
  }

  /** Repeats a call that has changed a constant, since its states may have shared that. They then have copies. */
  #callDecide(step: RunStep, slots: Slot[]): Decision<Event, unknown> {
    const runners = slots.map(({ fold }) => this.#runners.get(fold)!);
    const undoChanges = () => Constants.undoChanges(runners.map(({ constants }) => constants));
    for (;;) {
      const states = slots.map(({ state }, index) => runners[index]!.decodeState(state));
      try {
        const decision = this.decider.decide(copyCommand(step), states);
        if (!undoChanges()) return decision;
      } catch (error) {
        if (!undoChanges()) throw error;
      }
    }
  }
}

/** Returns a copy, which a function may change. */
export function copyCommand({ command, attachment }: Omit<RunStep, "slots">): unknown {
  return attachment ? decodeState(attachment) : copyJSON(command);
}

function hasSameItems(items: WireItem[], others: WireItem[]): boolean {
  const isSameItem = ({ fold, tags }: WireItem, other: WireItem) =>
    fold === other.fold &&
    tags.every((tag) => other.tags.includes(tag)) &&
    other.tags.every((tag) => tags.includes(tag));
  return items.length === others.length && items.every((item, index) => isSameItem(item, others[index]!));
}
