// A spread and JSON.stringify skip the getters of a class, although such an object satisfies the type of a request.
// So each input is read once, by the names of its fields, into plain objects that its caller cannot change.

import { integerHolders } from "./codec.js";
import type { AppendCondition, AppendRequest, CountRequest, Event, Group, Limit } from "./types.js";
import type { EraseRequest, Query, QueryItem, ReadRequest, TimeRange } from "./types.js";

type Copier = (value: any) => unknown;

/** Returns a function that copies a Value. It keeps unknown fields and values of a wrong type, for the server to refuse. */
function defineCopier<Value>(copiers: Record<keyof Value, Copier>): <Actual extends Value>(value: Actual) => Actual {
  const entries = Object.entries<Copier>(copiers);
  return (value: any) => {
    if (typeof value !== "object" || value === null || Symbol.iterator in value) return value;
    const copy = { ...(typeof value.toJSON === "function" ? value.toJSON() : value) };
    for (const [name, copyField] of entries) {
      const field = Object.hasOwn(copy, name) ? copy[name] : value[name];
      if (field !== undefined) copy[name] = copyField(field);
      if (typeof field === "number" && !Number.isSafeInteger(field) && name !== "data" && name !== "result")
        integerHolders.add(copy);
    }
    return copy;
  };
}

const keepValue: Copier = (value) => value;

function defineListCopier(copyElement: Copier): Copier {
  return (list) => (Array.isArray(list) ? Array.from(list, copyElement) : list);
}

const copyList = defineListCopier(keepValue);
const copyItem = defineCopier<QueryItem>({ types: copyList, tags: copyList });

export const copyQuery = defineCopier<Query>({ items: defineListCopier(copyItem), includesErasures: keepValue });

export const copyEraseRequest = defineCopier<EraseRequest>({ query: copyQuery, confirm: keepValue });

export const copyGroup = defineCopier<Group>({ tagPrefix: keepValue, memberCount: keepValue, memberIndex: keepValue });

/** The copy shares `data` and `metadata`. */
export const copyEvent = defineCopier<Event>({
  type: keepValue,
  tags: copyList,
  data: keepValue,
  metadata: keepValue,
  quantity: keepValue,
});

export const copyLimit = defineCopier<Limit>({
  item: copyItem,
  after: keepValue,
  clusterId: keepValue,
  minCount: keepValue,
  maxCount: keepValue,
  maxQuantity: keepValue,
  minQuantity: keepValue,
});

/** The copy shares `result`, and the `data` and `metadata` of its events. */
export const copyAppendRequest = defineCopier<AppendRequest>({
  events: defineListCopier(copyEvent),
  condition: defineCopier<AppendCondition>({
    failIfEventsMatch: copyQuery,
    after: keepValue,
    itemAfter: copyList,
    clusterId: keepValue,
  }),
  limits: defineListCopier(copyLimit),
  idempotencyKey: keepValue,
  result: keepValue,
});

/** The JSON of an invalid Date is null, which would be no bound. The server refuses its text. */
const formatTime: Copier = (time) => (time instanceof Date ? (time.toJSON() ?? String(time)) : time);

export const copyTimeRange = defineCopier<TimeRange>({ since: formatTime, until: formatTime });

export const copyReadRequest = defineCopier<ReadRequest>({
  since: formatTime,
  until: formatTime,
  query: copyQuery,
  after: keepValue,
  clusterId: keepValue,
  before: keepValue,
  backwards: keepValue,
  limit: keepValue,
  group: copyGroup,
});

export const copyCountRequest = defineCopier<CountRequest>({
  items: defineListCopier(copyItem),
  after: keepValue,
  before: keepValue,
  clusterId: keepValue,
});
