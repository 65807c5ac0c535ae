// The worker's side of the tasks of docs/openapi.yaml.

import { FULL_BATCH_LENGTH } from "./batcher.js";
import { encodeJSON, type WireEvent } from "./codec.js";
import { formatCause } from "./error.js";
import { selectEvents } from "./fold.js";
import { parseJSON } from "./json.js";
import { RESIDENT_PREFIX, type ResidentStates } from "./resident.js";
import type { Rules, WireItem } from "./rules.js";
import { FoldedState, MAX_REFOLD_MS } from "./state.js";

/** A reply ends at FULL_BATCH_LENGTH or after this time, and the gateway sends the remaining steps again. */
const MAX_TASK_DURATION_MS = 50;
/** Bounds the refolds of one step, since a task must end in 5 s. One cached state may need two. */
const MAX_STEP_REFOLD_MS = 2 * MAX_REFOLD_MS;
/** A longer string becomes resident. Sending it in every step would cost more than the decision. */
const MAX_ENCODED_LENGTH = 128;

/** The work that a gateway sends. */
export interface Task {
  slots: Slot[];
  steps: Step[];
}

/** The state of one item in a task: an encoded primitive, the name of a resident state, or absent for the initial one. */
interface Slot extends WireItem {
  state?: string;
}

type Step =
  | { query: unknown }
  | ({ slots: number[] } & ({ command: unknown } | { events: WireEvent[] } | { copies: true } | { exports: true }));

export class TaskRunner {
  constructor(
    readonly rules: Rules,
    readonly residents: ResidentStates,
  ) {}

  /** Returns the reply to the first steps of `task`, one line for each. */
  runTask(task: Task): string {
    for (const slot of task.slots) if (isResident(slot)) this.residents.markUsed(slot.state);
    this.residents.evictStates();
    const deadline = performance.now() + MAX_TASK_DURATION_MS;
    let reply = "";
    for (const step of task.steps) {
      const slots = "slots" in step ? step.slots.map((index) => task.slots[index]!) : [];
      try {
        if ("command" in step) this.#dropSlowStates(slots);
        reply += `${this.#trackLostStates(step, slots) ? this.#encodeFailure(slots) : this.#runStep(step, slots)}\n`;
      } catch (error) {
        reply += `${this.#encodeFailure(slots, formatCause(error))}\n`;
      }
      if (reply.length >= FULL_BATCH_LENGTH || performance.now() >= deadline) break;
    }
    return reply;
  }

  readonly #isLost = (slot: Slot) => isResident(slot) && !this.residents.findState(slot.state);

  #encodeFailure(slots: Slot[], error?: string): string {
    return JSON.stringify({ error, lost: slots.map(this.#isLost) });
  }

  /**
   * Drops the states of a command if it cannot refold them in one step. The gateway then sends their events again, in
   * small steps, which also fold spares for `decide`. So the events of a decision are always folded before their append.
   */
  #dropSlowStates(slots: Slot[]): void {
    if (!slots.some(isResident)) return;
    const refolds = [...new Set(slots)].filter(isResident).map((slot) => {
      const [state, takeCount] = [this.residents.findState(slot.state), slots.filter((other) => other === slot).length];
      return { slot, state, takeCount, durationMs: state?.estimateRefoldMs(takeCount) ?? 0 };
    });
    if (refolds.reduce((sum, { durationMs }) => sum + durationMs, 0) <= MAX_STEP_REFOLD_MS) return;
    for (const { slot, state, takeCount, durationMs } of refolds) {
      if (durationMs === 0) continue;
      state!.reportRefoldFromLog();
      this.residents.dropUnpreparedStates(getItemKey(slot), takeCount);
    }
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

  /** No slot has a lost state. */
  #runStep(step: Step, slots: Slot[]): string {
    if ("query" in step) return encodeJSON({ items: this.#selectItems(step.query) });
    if ("exports" in step) return '{"states":[null]}'; // Only the application could encode its objects.
    const states = slots.map((slot) => this.#loadState(slot));
    if ("events" in step) {
      if (this.residents.hasBlockedSteps && !isResident(slots[0]!))
        states[0]!.addSpares(this.residents.countAwaitedStates(getItemKey(slots[0]!)));
      return `{"states":${this.#foldEvents(step.events, slots, states)}}`;
    }
    if ("copies" in step) {
      const slot = slots[0]!;
      const copy = states[0]!.copyState();
      if (copy) slot.state = this.residents.addState(getItemKey(slot), copy);
      return JSON.stringify({ states: [copy ? slot.state : null] });
    }
    // Equal code does not imply equal rules, since the functions may capture configuration.
    const items = this.#selectItems(step.command);
    if (!hasSameItems(items, slots)) {
      const error = `query returned ${JSON.stringify(items)}, and other items for the same command before`;
      return JSON.stringify({ error, isMismatch: true });
    }
    const inputs = states.map((state) => state.takeState());
    const { fields, limits, eventsText } = this.rules.decideCommand(step.command, inputs);
    return `{${fields},"limits":[${limits}],"states":${this.#foldEvents(parseJSON(eventsText), slots, states)}}`;
  }

  #selectItems(command: unknown): WireItem[] {
    return this.rules.nameItems(this.rules.selectItems(command));
  }

  #loadState(slot: Slot): FoldedState<WireEvent> {
    if (isResident(slot)) return this.residents.findState(slot.state)!;
    const rules = this.rules.getStateRules(this.rules.decider.folds![slot.fold]!);
    return slot.state ? FoldedState.fromPrimitive(rules, decodePrimitive(slot.state)) : new FoldedState(rules);
  }

  /** Returns the `states` of a reply. If it throws, each slot has its previous state or a lost one. */
  #foldEvents(events: WireEvent[], slots: Slot[], states: FoldedState<WireEvent>[]): string {
    const changed = new Map<Slot, FoldedState<WireEvent>>();
    try {
      for (const [index, slot] of slots.entries()) {
        const matching = selectEvents(this.rules.decider.folds![slot.fold]!, slot.tags, events);
        // A query may name an item twice.
        if (matching.length === 0 || changed.has(slot)) continue;
        changed.set(slot, states[index]!);
        states[index]!.foldEvents(matching);
      }
    } catch (error) {
      for (const slot of changed.keys()) if (isResident(slot)) this.residents.dropState(slot.state);
      throw error;
    }
    for (const [slot, state] of changed) slot.state = this.#storeState(slot, state);
    return JSON.stringify(slots.map((slot) => (changed.has(slot) ? slot.state : null)));
  }

  #storeState(slot: Slot, state: FoldedState<WireEvent>): string {
    const primitive = state.findPrimitive();
    const text = primitive && encodePrimitive(primitive.value);
    if (!isResident(slot)) return text ?? this.residents.addState(getItemKey(slot), state);
    if (text) this.residents.dropState(slot.state);
    else this.residents.markUsed(slot.state);
    return text ?? slot.state;
  }
}

function isResident(slot: Slot): slot is Slot & { state: string } {
  return slot.state?.[0] === RESIDENT_PREFIX;
}

function getItemKey({ fold, tags }: Slot): string {
  return JSON.stringify([fold, tags]);
}

/** Returns a type letter and the value, or JSON. Returns nothing for a symbol, and for a long string or bigint. */
function encodePrimitive(value: unknown): string | undefined {
  if (typeof value === "number") return Object.is(value, -0) ? "N-0" : `N${value}`;
  if (value === undefined) return "U";
  if (typeof value === "symbol" || `${value}`.length > MAX_ENCODED_LENGTH) return undefined;
  return typeof value === "bigint" ? `B${value}` : JSON.stringify(value);
}

function decodePrimitive(text: string): string | number | bigint | boolean | null | undefined {
  if (text[0] === "N") return Number(text.slice(1));
  if (text[0] === "B") return BigInt(text.slice(1));
  return text === "U" ? undefined : JSON.parse(text);
}

function hasSameItems(items: WireItem[], others: WireItem[]): boolean {
  const isSameItem = ({ fold, tags }: WireItem, other: WireItem) =>
    fold === other.fold &&
    tags.every((tag) => other.tags.includes(tag)) &&
    other.tags.every((tag) => tags.includes(tag));
  return items.length === others.length && items.every((item, index) => isSameItem(item, others[index]!));
}
