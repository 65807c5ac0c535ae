// Finds rules that break the contract for folds. It is for an application's tests, and needs no cluster.

import { encodeCommand, encodeEvent, encodeJSON, type WireEvent } from "./codec.js";
import { selectEvents } from "./fold.js";
import { parseJSON } from "./json.js";
import { copyEvent } from "./request.js";
import { Rules, toQueryItem, type CommandDecider, type Item } from "./rules.js";
import { FoldedState } from "./state.js";
import { Guard, GuardedTotal, sumEvents } from "./total.js";
import type { Event } from "./types.js";

/** The input of checkDecider. */
export interface DeciderSample<Command> {
  /** The log before the first command. */
  events?: readonly Event[];
  /** Each is decided on the log with the events of the earlier ones. Limits are compared, but not applied. */
  commands: readonly Command[];
  /** Also tests this declaration of `register`. */
  trustsDecide?: boolean;
}

/**
 * Runs `decider` twice on `sample`, as the plain loop and with cached states, and throws if an outcome differs.
 * That finds a rule that is not deterministic or changes memory outside its state, a `clone` that shares what the rules
 * change, and a false `trustsDecide`, if the sample's outcomes depend on it. An exception of a rule is thrown.
 */
export function checkDecider<Command, const Items extends readonly Item[], Result>(
  decider: CommandDecider<Event, Command, Items, Result>,
  sample: DeciderSample<NoInfer<Command>>,
): void {
  const rules = new Rules(decider, sample.trustsDecide);
  const commands = sample.commands.map(encodeCommand);
  const events = encodeJSON((sample.events ?? []).map((event) => encodeEvent(copyEvent(event))));
  const expected = runCommands(rules, parseJSON(events), commands, false);
  const actual = runCommands(rules, parseJSON(events), commands, true);
  const index = expected.findIndex((outcome, index) => outcome !== actual[index]);
  if (index < 0) return;
  throw new Error(
    `decider "${decider.name}" is impure, or its clone or trustsDecide is wrong: command ${index}, ${commands[index]}, ` +
      `gave ${expected[index]} in the plain loop and ${actual[index]} in the second run`,
  );
}

/** Returns the items and the decision of each command. */
function runCommands(rules: Rules, log: WireEvent[], commands: string[], cachesStates: boolean): string[] {
  const cache = new Map<string, { state: FoldedState<WireEvent>; after: number }>();
  const getState = (item: Item): unknown => {
    if ("total" in item) return new GuardedTotal(new Guard(sumEvents(selectEvents(item.total, item.tags, log))));
    const stateRules = rules.getStateRules(item.fold);
    const selectAfter = (after: number) => selectEvents(item.fold, item.tags, log.slice(after));
    if (!cachesStates) return selectAfter(0).reduce(stateRules.evolve, stateRules.createState());
    const key = JSON.stringify([stateRules.id, item.tags]);
    const cached = cache.get(key);
    const { state: original, after } =
      cached && !cached.state.isLost ? cached : { state: new FoldedState(stateRules), after: 0 };
    // As a worker does, it folds each event into a state and into its copy, and decides on the copy.
    const state = original.copyState() ?? original;
    for (const target of new Set([original, state])) target.foldEvents(selectAfter(after));
    cache.set(key, { state, after: log.length });
    return state.takeState();
  };
  return commands.map((encoded) => {
    const command = parseJSON(encoded);
    const items = rules.selectItems(command);
    const { fields, limits, eventsText } = rules.decideCommand(command, items.map(getState));
    log.push(...parseJSON(eventsText));
    return `{${fields},"limits":[${limits}]} on ${JSON.stringify(items.map(toQueryItem))}`;
  });
}
