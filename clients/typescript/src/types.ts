import type { OpenTelemetry } from "./tracing.js";

/** A fact that only an erasure changes. Applications narrow it to a union that is discriminated by `type`. */
export interface Event {
  type: string;
  tags?: readonly string[];
  /**
   * A JSON value, or a Uint8Array. Bytes that are valid JSON are read back as the JSON value, and zero bytes as
   * `undefined`. An integer that a number would round is read as a `bigint`. Writing `NaN`, `Infinity`, a `bigint`, a
   * `Map`, a `Set` or an `Error` is `invalid_argument`, and so is an object with getters of its class or inherited
   * fields, and no `toJSON`.
   */
  data?: unknown;
  metadata?: Readonly<Record<string, string>>;
  /** The signed integer that limits and counts sum. Default 1. A quantity or total beyond 2^53 is `invalid_argument`. */
  quantity?: number;
}

/** A committed event. Positions are dense from 1, and `timestamp` is in RFC 3339 format and sorts as text. */
export type SequencedEvent<E extends Event = Event> = E & {
  tags: readonly string[];
  position: number;
  timestamp: string;
  /** The cluster ID under which the event was committed. With `position` it identifies the event in all clusters. */
  historyId: string;
  /** An erasure has removed `data` and `metadata`, whatever E says of them. */
  erased?: true;
  /** The event has the type and quantity of a tombstone, but is none. Data formats 1 to 5 admitted that type. */
  ordinary?: true;
};

/** Records the erasure of one earlier event, and has its tags. */
export interface Tombstone extends Event {
  type: "tagstore:Erasure";
  data: { position: number; type: string };
}

/** Removes the data and metadata of the matching events, and the results of their appends. */
export interface EraseRequest {
  /** Must have an item. */
  query: Query;
  /** Without it, the result only reports what would be erased. */
  confirm?: boolean;
}

/** Describes the matching events at or before `position`. After a confirmed call, all of them are erased. */
export interface EraseResult {
  position: number;
  /** Those that the call has erased, or would erase. */
  eventCount: number;
  alreadyErasedCount: number;
}

/** Matches an event whose type is among `types` and that has all of `tags`. At least one list is required. */
export type QueryItem =
  { types: readonly string[]; tags?: readonly string[] } | { types?: readonly string[]; tags: readonly string[] };

/** A disjunction of items. A query without items matches every event. */
export interface Query {
  items: readonly QueryItem[];
  /** Also matches the tombstones of the events that `items` match. See `getErasure`. */
  includesErasures?: boolean;
}

/** Refuses an append if a matching event has a position greater than `after` (default 0). */
export interface AppendCondition {
  failIfEventsMatch: Query;
  after?: number;
  /** One position for each item of the query, which replaces `after` for that item if it is greater. */
  itemAfter?: readonly number[];
  /** The `clusterId` that came with `after`. A restored or recovered cluster requires it. */
  clusterId?: string;
}

/** Bounds the total of the events that match `item` after `after`, the append's own events included. */
export interface Limit {
  item: QueryItem;
  after?: number;
  /** The `clusterId` that came with `after`. */
  clusterId?: string;
  minCount?: number;
  maxCount?: number;
  maxQuantity?: number;
  minQuantity?: number;
}

/** Commits `events` atomically if `condition` and all `limits` hold. */
export interface AppendRequest<E extends Event = Event> {
  events: readonly E[];
  condition?: AppendCondition;
  limits?: readonly Limit[];
  /** Makes resends safe. One is generated when it is absent or empty. */
  idempotencyKey?: string;
  /** A JSON value of at most 64 KiB, which is stored with the events and returned by `lookupKey`. */
  result?: unknown;
}

/** The state of an idempotency key. A stored result that is not JSON arrives as `resultBase64`. */
export type KeyStatus =
  | { committed: false }
  | {
      committed: true;
      firstPosition: number;
      lastPosition: number;
      result?: unknown;
      resultBase64?: string;
      commandHash?: string;
      /** An erasure has removed the result and the command hash. */
      erased?: true;
      /** A restore, an import or a standby has copied the append with erased events. A resend is not compared with their data. */
      erasedCopy?: true;
    };

/** Tests `condition` and all `limits` at one position, without events. If they hold, it is a final refusal of the key. */
export type CheckRequest = Pick<AppendRequest, "condition" | "limits" | "idempotencyKey">;

/** `position` is the head at which all guards held. It is 0 if the key has committed, whatever the guards say. */
export type CheckResult = KeyStatus & { position: number };

/** The consecutive positions of a committed append. */
export interface AppendResult {
  firstPosition: number;
  lastPosition: number;
  /** True when an earlier send with the same key committed, possibly one of this call. */
  duplicate: boolean;
}

/** The part of a query that one of `memberCount` subscribers receives. Each event belongs to exactly one member. */
export interface Group {
  /** Events whose first tag with this prefix is the same belong to the same member. */
  tagPrefix: string;
  memberCount: number;
  /** From 0. */
  memberIndex: number;
}

/** Selects the events that match `query` with `after` < position < `before`. 0 means no bound or limit. */
export interface ReadRequest extends TimeRange {
  query?: Query;
  after?: number;
  before?: number;
  /** The `clusterId` that came with `after` and `before`. */
  clusterId?: string;
  backwards?: boolean;
  limit?: number;
  /** Keeps only the events of one member. `position` is then not safe as the `after` of a condition. */
  group?: Group;
}

/** Selects `since` <= timestamp < `until`. A string is an RFC 3339 time, and unlike a Date keeps microseconds. */
export interface TimeRange {
  since?: Date | string;
  until?: Date | string;
}

/** The exclusive bounds of the events that had committed in a TimeRange when it was searched. */
export interface PositionRange {
  after: number;
  before: number;
  clusterId: string;
}

/** A complete read. */
export interface ReadResult<E extends Event = Event> {
  events: SequencedEvent<E>[];
  /** Safe as a condition's `after` and as the cursor of a forward read. */
  position: number;
  /** Names the history of the positions. Keep it with them, and pass it wherever you pass one. */
  clusterId: string;
  /** The number of events at the end whose append `limit` may have cut. It is absent if there are none. */
  partialEventCount?: number;
}

/** Asks for the total of each item's events with `after` < position < `before`. 0 means no bound. */
export interface CountRequest {
  items: readonly QueryItem[];
  after?: number;
  before?: number;
  /** The `clusterId` that came with `after` and `before`. */
  clusterId?: string;
}

/** The number of matching events and the sum of their quantities. */
export interface Total {
  count: number;
  quantity: number;
}

/** One total per requested item, all taken at `position`. */
export interface CountResult {
  totals: Total[];
  position: number;
  /** Names the history of the positions. Keep it with them, and pass it wherever you pass one. */
  clusterId: string;
}

/** Selects the stored and future events that match `query`. */
export interface SubscribeRequest {
  query?: Query;
  /**
   * A stored `Update.cursor`; the cursors of all members of a previous group, joined by commas; or "now" for the
   * head at the start of the iteration. A bare position (default 0) is refused with a group, and in a restored or
   * recovered cluster unless the client has the option `clusterId`.
   */
  after?: string | number;
  /** Keeps only the events of one member. */
  group?: Group;
}

/** One delivery of a subscription, with all of the subscriber's events of an append or none. Without events it is a checkpoint. */
export interface Update<E extends Event = Event> {
  events: SequencedEvent<E>[];
  /** Every matching event up to this position was delivered. */
  position: number;
  /** The value to store and pass as `after`. It names `position`, its history and the group member. */
  cursor: string;
  /** Marks the update with which the subscription first reached the head. */
  caughtUp: boolean;
}

/** The options of every call. */
export interface CallOptions {
  signal?: AbortSignal;
}

/** Configures a Client. */
export interface ClientOptions {
  /** HTTP base URLs of gateways of one cluster, in failover order. */
  endpoints: readonly string[];
  /** The bearer token. */
  token?: string;
  /** The only cluster that the client uses, and the history of every position whose request names none. */
  clusterId?: string;
  /** Time without response bytes after which one send fails. Default 3,250, or more for an upload while its endpoint answers. */
  attemptTimeoutMs?: number;
  /**
   * Time after which a call is no longer resent; 0 disables resends. Default 10,000. A subscription that has connected
   * once reconnects indefinitely, unless a proxy refuses it for this long with a status 4xx other than 408 and 429.
   */
  retryTimeoutMs?: number;
  /** Time without response bytes after which a subscription reconnects. Default 10,000; heartbeats come every 3,000. */
  subscriptionIdleTimeoutMs?: number;
  /** Replaces node:http or the global `fetch`, for example to add a certificate authority. It must not resend requests. */
  fetch?: typeof fetch;
  /** The module `@opentelemetry/api`. Calls under a sampled span are then traced. */
  openTelemetry?: OpenTelemetry;
}
