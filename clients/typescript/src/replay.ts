// Tells whether a key has committed a command, if its receipt is erased or has another command hash.

import { isAbortReason } from "./abort.js";
import { sendAppend } from "./append.js";
import type { Client } from "./client.js";
import { encodeEvent, type WireEvent } from "./codec.js";
import type { PreparedCommand } from "./command.js";
import { readPages } from "./decide.js";
import { getErasure } from "./erasure.js";
import { hasCode, TagstoreError } from "./error.js";
import type { FoldItem } from "./fold.js";
import { toQueryItem, type EncodedDecision, type Rules } from "./rules.js";
import { Guard, GuardedTotal } from "./total.js";
import type { Transport } from "./transport.js";
import type { KeyStatus } from "./types.js";

type Commit = Extract<KeyStatus, { committed: true }>;

/** Whether the command gives the events of the key's commit. `decision` is set if it does. */
export interface Replay {
  verdict: "same" | "other" | "unknown";
  decision?: EncodedDecision;
}

/**
 * Decides on the log before `commit`. Other events prove another command only if the folds have the states of that commit,
 * which they lack if one of their events was erased since.
 */
export async function replayCommand(
  client: Client,
  transport: Transport,
  rules: Rules,
  command: PreparedCommand,
  commit: Commit,
): Promise<Replay> {
  const { idempotencyKey, call, queryError } = command;
  if (queryError) return { verdict: "other" };
  const ignoreRefusal = (error: unknown): undefined => {
    const isRefusal =
      !(error instanceof TagstoreError) ||
      hasCode(error, "idempotency_key_reused", "invalid_argument", "permission_denied");
    if (!isRefusal || isAbortReason(error, call.signal)) throw error;
  };
  const decision = await decideBefore(client, rules, command, commit.firstPosition).catch(ignoreRefusal);
  if (decision?.events.length) {
    // The store cannot commit the events under the used key, and answers whether they are the committed ones.
    const fields = `"events":${decision.eventsText},"idempotencyKey":${JSON.stringify(idempotencyKey)}`;
    if (await sendAppend(transport, call, fields).catch(ignoreRefusal))
      return commit.erasedCopy ? { verdict: "unknown" } : { verdict: "same", decision };
  }
  return { verdict: (await hasLaterErasure(client, command, commit).catch(ignoreRefusal)) ? "unknown" : "other" };
}

async function decideBefore(
  client: Client,
  rules: Rules,
  { value, items, call: { signal } }: PreparedCommand,
  before: number,
): Promise<EncodedDecision> {
  const foldEvents = async (item: FoldItem) => {
    const { createState, evolve } = rules.getStateRules(item.fold);
    let state = createState();
    for await (const { events } of readPages(client, { query: { items: [toQueryItem(item)] }, before }, { signal }))
      for (const event of events) state = evolve(state, encodeEvent(event) as WireEvent);
    return state;
  };
  const totalItems = items.filter((item) => "total" in item).map(toQueryItem);
  const request = { items: totalItems, before, clusterId: client.clusterId };
  const totals = totalItems.length > 0 ? (await client.count(request, { signal })).totals : [];
  const states: unknown[] = [];
  for (const item of items)
    states.push("fold" in item ? await foldEvents(item) : new GuardedTotal(new Guard(totals.shift()!)));
  return rules.decideCommand(value, states);
}

/** Reports whether an erased event of the command's folds precedes `commit`, and its tombstone does not. */
async function hasLaterErasure(client: Client, command: PreparedCommand, commit: Commit): Promise<boolean> {
  const items = command.items.filter((item) => "fold" in item).map(toQueryItem);
  if (items.length === 0) return false;
  const request = { query: { items, includesErasures: true }, before: commit.firstPosition };
  const erasedPositions = new Set<number>();
  for await (const { events } of readPages(client, request, { signal: command.call.signal }))
    for (const event of events) {
      const erasure = getErasure(event);
      if (erasure) erasedPositions.delete(erasure.position);
      else if (event.erased) erasedPositions.add(event.position);
    }
  return erasedPositions.size > 0;
}
