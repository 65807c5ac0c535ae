import type { Event, Tombstone } from "./types.js";

/** Returns the position and type of the erased event if `event` is a tombstone. */
export function getErasure(event: Event): Tombstone["data"] | undefined {
  const isTombstone = event.type === "tagstore:Erasure" && event.quantity === 0 && !("ordinary" in event);
  return isTombstone ? (event as Tombstone).data : undefined;
}
