import type { QueryItem } from "./types.js";

/** Bounds each of the two generations of ReceivedPositions. The older one is dropped as a whole. */
const MAX_GENERATION_SIZE = 1 << 17;

/** Positions of a request, with the query items that they bound. Without items, they bound all events. */
export interface Bounds {
  items?: readonly QueryItem[];
  after?: number;
  before?: number;
}

/** The positions of an answer. */
export interface Answer {
  position: number;
  events?: readonly { position: number }[];
}

/**
 * Remembers the positions that a restored or recovered cluster has returned to one client, to tell them from those
 * that the application has kept from a lost history. A busy client receives most numbers at some time, so a position
 * counts only for the tags for which it was returned.
 */
export class ReceivedPositions {
  #newer = new Set<string>();
  #older = new Set<string>();

  /** All histories of the cluster are equal through this position. It rises at the end of a restore. */
  sharedPosition = 0;

  recordAnswer(items: Bounds["items"], { position, events }: Answer): void {
    const positions = [position, events?.[0]?.position, events?.at(-1)?.position];
    for (const scope of expandMatchAll(items).map(formatScope))
      for (const received of positions) if (received) this.#addEntry(received + scope);
  }

  /** Returns whether both bounds are shared by all histories or were recorded. */
  containsBounds({ items, after = 0, before = 0 }: Bounds): boolean {
    return expandMatchAll(items).every(
      (item) =>
        this.#containsPosition(after, item) &&
        (this.#containsPosition(before - 1, item) || this.#containsPosition(before, item)),
    );
  }

  /** Also accepts an answer about one of the item's tags, which covers the item. */
  #containsPosition(position: number, item: QueryItem): boolean {
    const hasEntry = (covering: QueryItem) => {
      const entry = position + formatScope(covering);
      if (this.#older.has(entry)) this.#addEntry(entry); // A position that is in use does not expire.
      return this.#newer.has(entry);
    };
    return position <= this.sharedPosition || hasEntry(item) || !!item.tags?.some((tag) => hasEntry({ tags: [tag] }));
  }

  #addEntry(entry: string): void {
    if (this.#newer.size >= MAX_GENERATION_SIZE) [this.#newer, this.#older] = [new Set(), this.#newer];
    this.#newer.add(entry);
  }
}

/** Identifies the tags of an item in any order, or its types if it has no tags. */
function formatScope({ types, tags }: QueryItem): string {
  return JSON.stringify(tags?.length ? [...tags].sort() : { types: [...(types ?? [])].sort() });
}

function expandMatchAll(items: Bounds["items"]): readonly QueryItem[] {
  return items?.length ? items : [{ types: [] }];
}
