import { encodeEvent, encodeJSON, type WireEvent } from "./codec.js";
import { checkDecision, type Decision } from "./decide.js";
import { TagstoreError } from "./error.js";
import { checkFold, createFoldRules, type Fold, type FoldItem } from "./fold.js";
import { copyJSON, isJSONValue, parseJSON } from "./json.js";
import { copyEvent, copyLimit } from "./request.js";
import type { StateRules } from "./state.js";
import type { Event } from "./types.js";
import { checkDefinition, refusePromise } from "./validation.js";

/** Keeps the UTF-8 of a reply within the gateway's limit of 24 MiB. */
const MAX_LINE_LENGTH = 6 << 20;

/** One state per item, in order. */
export type States<Items extends readonly FoldItem[]> = {
  [Index in keyof Items]: Items[Index] extends FoldItem<infer State> ? State : never;
};

/**
 * The rules for one command type. They must be pure and synchronous: they may run several times per command,
 * and with `trustsPeers` in any process with the same code.
 * Commands and results are JSON values, and the rules get a copy of the command. Put time and randomness in the command.
 */
export interface CommandDecider<E extends Event, Command, Items extends readonly FoldItem[], Result> {
  name: string;
  /** Must change with any configuration that the rules read. */
  version?: string;
  /** Every fold that `query` uses, under any name. */
  folds: Readonly<Record<string, Fold>>;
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

/** A decision as a JSON object, and its events as they are decoded from that. */
export interface EncodedDecision {
  text: string;
  events: WireEvent[];
}

/** Calls the functions of a registered decider. Each `command` is a decoded JSON value, of which they get a copy. */
export class Rules {
  /** By the fold's name. */
  readonly stateRules = new Map<string, StateRules<WireEvent>>();
  readonly #foldNames = new Map<Fold, string>();

  constructor(
    readonly decider: CommandDecider<Event, unknown, readonly FoldItem[], unknown>,
    trustsDecide?: boolean,
  ) {
    checkDefinition("the decider", decider, { name: true, version: true, folds: true, query: true, decide: true });
    for (const [name, fold] of Object.entries(decider.folds)) {
      const subject = `fold "${name}" of decider "${decider.name}"`;
      checkFold(subject, fold);
      this.#foldNames.set(fold, name);
      this.stateRules.set(name, createFoldRules(subject, fold, trustsDecide));
    }
  }

  /** Returns the query of `command`. */
  selectItems(command: unknown): WireItem[] {
    return refusePromise("query", this.decider.query(copyJSON(command))).map(({ fold, tags }, index) => {
      const name = this.#foldNames.get(fold);
      if (name !== undefined) return { fold: name, tags };
      throw new TagstoreError("invalid_argument", `the fold of item ${index} of the query is not in folds`);
    });
  }

  decideCommand(command: unknown, states: unknown[]): EncodedDecision {
    const decision = refusePromise("decide", this.decider.decide(copyJSON(command), states));
    const { events, limits, result } = checkDecision(decision);
    if (result !== undefined && !isJSONValue(result)) throw new TypeError("the result is not a JSON value");
    const wireEvents = events?.map((event) => encodeEvent(copyEvent(event))) ?? [];
    const text = encodeJSON({ events: wireEvents, limits: limits?.map(copyLimit), result });
    if (text.length > MAX_LINE_LENGTH)
      throw new RangeError(`the decision has ${text.length} characters; the maximum is ${MAX_LINE_LENGTH}`);
    return { text, events: wireEvents.length > 0 ? parseJSON(text).events : [] };
  }
}
