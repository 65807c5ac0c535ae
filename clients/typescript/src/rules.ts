import { encodeEvent, encodeJSON, type WireEvent } from "./codec.js";
import { checkDecision, type Decision } from "./decide.js";
import { TagstoreError } from "./error.js";
import { checkFold, createFoldRules, type Fold, type FoldItem } from "./fold.js";
import { copyJSON, isJSONValue, parseJSON } from "./json.js";
import { copyEvent, copyLimit } from "./request.js";
import type { StateRules } from "./state.js";
import type { ComparedTotal, TotalItem } from "./total.js";
import type { Event, QueryItem } from "./types.js";
import { checkDefinition, refusePromise } from "./validation.js";

/** Keeps the UTF-8 of a reply within the gateway's limit of 24 MiB. */
const MAX_LINE_LENGTH = 6 << 20;

const isString = (value: unknown) => typeof value === "string";

/** An item of a command's query. */
export type Item = FoldItem | TotalItem;

/** One state per item, in order. */
export type States<Items extends readonly Item[]> = { [Index in keyof Items]: StateOf<Items[Index]> };

type StateOf<Selected> = Selected extends FoldItem<infer State> ? State : ComparedTotal;

export function toQueryItem(item: Item): QueryItem {
  return { types: ("fold" in item ? item.fold : item.total).types, tags: item.tags };
}

/**
 * The rules for one command type. They must be pure and synchronous: they may run several times per command,
 * and with `trustsPeers` in any process with the same code.
 * Commands and results are JSON values, and the rules get a copy of the command. Put time and randomness in the command.
 */
export interface CommandDecider<E extends Event, Command, Items extends readonly Item[], Result> {
  name: string;
  /** Must change with any configuration that the rules read. */
  version?: string;
  /** Every fold that `query` uses, under any name. With it, `register` runs the commands without a total in a worker. */
  folds?: Readonly<Record<string, Fold>>;
  /** Returns the items on which the decision depends. */
  query(command: Command): Items;
  /** Returning no events refuses the command. It may change `command` and `states`. */
  decide(command: Command, states: States<Items>): Decision<E, Result>;
}

declare const IS_DEFINED: unique symbol;

/** Marks the result of Client.defineDecider. */
export type Defined = { readonly [IS_DEFINED]: true };

/** The results of Client.defineDecider. Any other decider may be from the fifth release, which kept a command's objects. */
export const definedDeciders = new WeakSet<object>();

/** An item in the form of the protocol. */
export interface WireItem {
  fold: string;
  tags: readonly string[];
}

/** A decision, which the application's objects no longer affect. */
export interface EncodedDecision {
  /** Only their types, tags and quantities may be read. */
  events: Event[];
  eventsText: string;
  resultText?: string;
  /** The events and the result, as fields of a JSON object. */
  fields: string;
  limits: string[];
}

/** Calls the functions of a decider. Each `command` is a decoded JSON value, of which they get a copy. */
export class Rules {
  readonly #foldNames = new Map<Fold, string>();
  readonly #stateRules = new WeakMap<Fold, StateRules<WireEvent> & { id: number }>();
  #foldCount = 0;

  constructor(
    readonly decider: CommandDecider<Event, unknown, readonly Item[], unknown>,
    private readonly trustsDecide?: boolean,
  ) {
    checkDefinition("the decider", decider, { name: true, version: true, folds: true, query: true, decide: true });
    if (typeof decider.name !== "string" || !decider.name)
      throw new TagstoreError(
        "invalid_argument",
        `the name of the decider is ${JSON.stringify(decider.name)}; expected a text`,
      );
    for (const [name, fold] of Object.entries(decider.folds ?? {})) {
      this.#foldNames.set(fold, name);
      this.getStateRules(fold);
    }
  }

  /** `id` tells the fold from the decider's others. */
  getStateRules(fold: Fold): StateRules<WireEvent> & { id: number } {
    let rules = this.#stateRules.get(fold);
    if (rules) return rules;
    const name = this.#foldNames.get(fold) ?? fold.types?.join(",") ?? "";
    const subject = `fold "${name}" of decider "${this.decider.name}"`;
    checkFold(subject, fold);
    this.#stateRules.set(
      fold,
      (rules = { ...createFoldRules(subject, fold, this.trustsDecide), id: this.#foldCount++ }),
    );
    return rules;
  }

  /** Returns the query of `command`. */
  selectItems(command: unknown): Item[] {
    return refusePromise("query", this.decider.query(copyJSON(command))).map((item, index) => {
      const { fold, total, tags } = item as FoldItem & TotalItem;
      if (!tags.every(isString))
        throw new TagstoreError("invalid_argument", `a tag of item ${index} of the query is no string`);
      if (total) return { total, tags: [...tags] };
      if (this.decider.folds && !this.#foldNames.has(fold))
        throw new TagstoreError("invalid_argument", `the fold of item ${index} of the query is not in folds`);
      this.getStateRules(fold);
      return { fold, tags: [...tags] };
    });
  }

  /** Returns `items` for a worker. */
  nameItems(items: readonly Item[]): WireItem[] {
    return items.map((item) => {
      if ("fold" in item) return { fold: this.#foldNames.get(item.fold)!, tags: item.tags };
      throw new TypeError("the query has a total, so the command runs only in the process that calls decide");
    });
  }

  decideCommand(command: unknown, states: unknown[]): EncodedDecision {
    const decision = checkDecision(refusePromise("decide", this.decider.decide(copyJSON(command), states)));
    const { result } = decision;
    if (result !== undefined && !isJSONValue(result)) throw new TypeError("the result is not a JSON value");
    const events = decision.events?.map((event) => encodeEvent(copyEvent(event)) as Event) ?? [];
    const limits = decision.limits?.map((limit) => encodeJSON(copyLimit(limit))) ?? [];
    const [eventsText, resultText] = [encodeJSON(events), result === undefined ? undefined : encodeJSON(result)];
    const fields = `"events":${eventsText}${resultText ? `,"result":${resultText}` : ""}`;
    const length = limits.reduce((sum, limit) => sum + limit.length, fields.length);
    if (length > MAX_LINE_LENGTH)
      throw new RangeError(`the decision has ${length} characters; the maximum is ${MAX_LINE_LENGTH}`);
    // The store matches the JSON of a type or tag, which an object with toJSON differs from.
    const hasPlainNames = events.every(
      ({ type, tags = [] }) => isString(type) && Array.isArray(tags) && tags.every(isString),
    );
    return { events: hasPlainNames ? events : parseJSON(eventsText), eventsText, resultText, fields, limits };
  }
}
