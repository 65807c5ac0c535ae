import { FULL_BATCH_LENGTH } from "./batcher.js";
import type { SearchCaptures } from "./captures.js";
import { encodeEvent, encodeJSON, type WireEvent } from "./codec.js";
import type { CommandCodec, WireCommand } from "./commands.js";
import { ConstantChange, Constants, IMPURE_FUNCTION_MESSAGE } from "./constants.js";
import { checkDecision, type Decision } from "./decide.js";
import { formatCause, TagstoreError } from "./error.js";
import { FoldRunner, getItemKey, type Fold, type FoldItem, type Slot } from "./fold.js";
import { DecisionGuard } from "./guard.js";
import { classifyJSON, copyJSON, parseJSON } from "./json.js";
import { RESIDENT_PREFIX, type ResidentStates } from "./resident.js";
import { copyEvent, copyLimit } from "./request.js";
import type { Event } from "./types.js";
import { refusePromise } from "./validation.js";

/** A reply ends at FULL_BATCH_LENGTH or after this time, and the gateway sends the remaining steps again. */
const MAX_TASK_DURATION_MS = 50;
/** Keeps the UTF-8 of a reply within the gateway's limit of 24 MiB. */
const MAX_LINE_LENGTH = 6 << 20;

/** One state per item, in order. */
export type States<Items extends readonly FoldItem[]> = {
  [Index in keyof Items]: Items[Index] extends FoldItem<infer State> ? State : never;
};

/**
 * The rules for one command type. They must be pure and synchronous: they may run several times per command,
 * and with `trustsPeers` in any process with the same code.
 * Commands and results are JSON values. Put time and randomness in the command.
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
  steps: Step[];
}

type Step =
  | { query: unknown }
  | ({ slots: number[] } & ({ events: WireEvent[] } | { copies: true } | { exports: true }))
  | RunStep;

type RunStep = WireCommand & { slots: number[]; isTrial?: true };

/** An item in the form of the protocol. */
type WireItem = Omit<Slot, "state">;

/** A decision as fields of a reply, and its events in the form in which a gateway will send them. */
interface EncodedDecision {
  fields: string;
  events: WireEvent[];
}

/** Runs the functions of a decider. */
export class Rules {
  readonly #foldNames = new Map<Fold, string>();
  readonly #runners = new Map<string, FoldRunner>();
  readonly #constants: Constants;
  readonly #guard: DecisionGuard;

  constructor(
    readonly decider: CommandDecider<Event, unknown, readonly FoldItem[], unknown>,
    readonly residents: ResidentStates,
    readonly commands: CommandCodec,
    readonly searchCaptures: SearchCaptures,
    private readonly trustsDecide: boolean,
  ) {
    this.#constants = new Constants(Object.values(decider.folds).map((fold) => fold.initialState));
    this.#guard = new DecisionGuard(this.#constants);
    for (const [name, fold] of Object.entries(decider.folds)) {
      this.#foldNames.set(fold, name);
      this.#runners.set(name, new FoldRunner(name, fold, this.#constants, residents));
    }
  }

  /** Returns the query of `command`. */
  selectItems(command: WireCommand): WireItem[] {
    const convertItem = ({ fold, tags }: FoldItem, index: number) => {
      const name = this.#foldNames.get(fold);
      if (name !== undefined) return { fold: name, tags };
      throw new TagstoreError("invalid_argument", `the fold of item ${index} of the query is not in folds`);
    };
    return this.commands.useCommand(command, (getCommand) =>
      refusePromise("query", this.decider.query(getCommand())).map(convertItem),
    );
  }

  /** Returns the reply to the first steps of `task`, one line for each. */
  runTask({ slots, steps }: Task): string {
    for (const { state } of slots) this.residents.markUsed(state);
    this.residents.evictStates();
    this.#constants.acceptChanges();
    for (;;) {
      const reply = this.#runSteps(
        steps,
        slots.map((slot) => ({ ...slot })),
      );
      const isInvalid = this.#guard.finishTask();
      const changes = this.#constants.undoChanges();
      if (reply !== undefined && !isInvalid && changes === "none") return reply;
      // Any of them may have seen the change, or contain what is now a template.
      this.residents.dropAllStates();
      this.#constants.hasChangedTemplate ||= changes === "impure";
    }
  }

  /** Returns nothing if the task must run again. Once a template has been changed, it finds the step that does so. */
  #runSteps(steps: Step[], taskSlots: Slot[]): string | undefined {
    const deadline = performance.now() + MAX_TASK_DURATION_MS;
    let reply = "";
    for (const step of steps) {
      const slots = "slots" in step ? step.slots.map((index) => taskSlots[index]!) : [];
      const previousSlots = this.#constants.hasChangedTemplate ? slots.map((slot) => ({ ...slot })) : undefined;
      let line: string;
      try {
        line = this.#trackLostStates(step, slots) ? this.#encodeFailure(slots) : this.#runStep(step, slots);
      } catch (error) {
        if (error instanceof ConstantChange && !previousSlots) return undefined;
        line = this.#encodeFailure(slots, formatCause(error));
      }
      const changes = previousSlots ? this.#constants.undoChanges() : "none";
      if (changes === "repeatable") return undefined;
      if (changes === "impure") {
        this.residents.dropAllStates();
        return `${reply}${this.#encodeFailure(previousSlots!, IMPURE_FUNCTION_MESSAGE)}\n`;
      }
      reply += `${line}\n`;
      if (reply.length >= FULL_BATCH_LENGTH || performance.now() >= deadline) break;
    }
    return reply;
  }

  /** Reports whether a state of `step` is lost, and tells the resident states which items a command waits for. */
  #trackLostStates(step: Step, slots: Slot[]): boolean {
    const { residents } = this;
    const hasLoss = slots.some(this.#isLost);
    if (!hasLoss && !residents.hasBlockedSteps) return false;
    const itemKeys = slots.map(getItemKey);
    if ("command" in step && hasLoss) residents.recordLoss(itemKeys, slots.filter(this.#isLost).map(getItemKey));
    else if ("command" in step) residents.recordCommand(itemKeys);
    else if ("events" in step && !hasLoss) residents.recordFold(itemKeys[0]!);
    return hasLoss;
  }

  #encodeFailure(slots: Slot[], error?: string): string {
    return JSON.stringify({ error, lost: slots.map(this.#isLost) });
  }

  readonly #isLost = ({ state }: Slot) => state?.[0] === RESIDENT_PREFIX && !this.residents.findState(state);

  #runStep(step: Step, slots: Slot[]): string {
    if ("query" in step) return encodeJSON({ items: this.selectItems({ command: step.query }) });
    this.#constants.checkIntegrity();
    if ("command" in step) {
      if (!this.commands.canDecode(step))
        return JSON.stringify({ error: "the command refers to objects of another handle", isMismatch: true });
      // Equal code does not imply equal rules, since the functions may capture configuration.
      const items = this.selectItems(step);
      if (hasSameItems(items, slots)) return this.#foldEvents(this.#runCommand(step, slots), step.isTrial ? [] : slots);
      const error = `query returned ${JSON.stringify(items)}, and other items for the same command before`;
      return JSON.stringify({ error, isMismatch: true });
    }
    const [slot] = slots as [Slot];
    const runner = this.#runners.get(slot.fold)!;
    if ("exports" in step) return JSON.stringify({ states: [runner.exportState(slot)] });
    if ("copies" in step) return JSON.stringify({ states: [(slot.state = runner.copyState(slot))] });
    return this.#foldEvents({ events: step.events, fields: "" }, slots);
  }

  /** Returns the line of a step. If it throws, each slot has its previous state or a lost one. */
  #foldEvents({ events, fields }: EncodedDecision, slots: Slot[]): string {
    const states: (string | null)[] = [];
    try {
      for (const slot of slots) {
        const runner = this.#runners.get(slot.fold)!;
        const matching = runner.selectEvents(slot, events);
        // A query may name an item twice.
        states.push(matching.length > 0 ? (states[slots.indexOf(slot)] ?? runner.foldEvents(slot, matching)) : null);
      }
    } catch (error) {
      for (const [index, { state }] of slots.entries())
        if (states[index] || index === states.length) this.residents.dropState(state);
      throw error;
    }
    slots.forEach((slot, index) => (slot.state = states[index] ?? slot.state));
    return `{${fields}"states":${JSON.stringify(states)}}`;
  }

  #runCommand(step: RunStep, slots: Slot[]): EncodedDecision {
    return this.commands.useCommand(step, (getCommand) => {
      const sources = slots.map((slot) => this.#runners.get(slot.fold)!.getSource(slot));
      const callDecide = (states: unknown[]) => this.#callDecide(getCommand(), states);
      if (!this.trustsDecide) return this.#guard.runDecide(sources, callDecide);
      return callDecide(sources.map(({ pair, copyState }) => (pair ? pair[0] : copyState())));
    });
  }

  #callDecide(command: unknown, states: unknown[]): EncodedDecision {
    const { events, limits, result } = checkDecision(refusePromise("decide", this.decider.decide(command, states)));
    if (result !== undefined && classifyJSON(result) === "invalid")
      throw new TypeError("the result is not a JSON value");
    const wireEvents = events?.map((event) => encodeEvent(copyEvent(event))) ?? [];
    const encoded = encodeJSON({ events: wireEvents, limits: limits?.map(copyLimit), result });
    if (encoded.length > MAX_LINE_LENGTH)
      throw new RangeError(`the decision has ${encoded.length} characters; the maximum is ${MAX_LINE_LENGTH}`);
    const fields = encoded.slice(1, -1) + ",";
    if (classifyJSON(wireEvents) !== "exact") return { fields, events: parseJSON(encoded).events };
    // The events may contain parts or views of the states into which they are folded.
    return { fields, events: copyJSON(wireEvents) as WireEvent[] };
  }
}

function hasSameItems(items: WireItem[], others: WireItem[]): boolean {
  const isSameItem = ({ fold, tags }: WireItem, other: WireItem) =>
    fold === other.fold &&
    tags.every((tag) => other.tags.includes(tag)) &&
    other.tags.every((tag) => tags.includes(tag));
  return items.length === others.length && items.every((item, index) => isSameItem(item, others[index]!));
}
