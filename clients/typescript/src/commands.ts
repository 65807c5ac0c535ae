// A command reaches the rules through the gateway, as JSON. A rule may compare one of its objects with its own, as in
// `command.tier === VIP`, so the handle keeps the caller's objects, and the command has an attachment that refers to them.
// Another process can only get a copy. The attachment allows that if the rules reach none of those objects.

import type { Captures } from "./captures.js";
import { TagstoreError } from "./error.js";
import { getJSONKind, isNode } from "./graph.js";
import { classifyJSON, copyJSON } from "./json.js";
import { copyNodes, findAncestors, listChanged, Snapshot, takeSnapshots, type Snapshots } from "./snapshot.js";
import { decodeState, encodeState } from "./state.js";

/** An attachment is one of these, a UUID, and for a portable command that JSON only approximates, its exact encoding. */
const [LOCAL_PREFIX, PORTABLE_PREFIX] = ["@", "#"];
const ENCODING_OFFSET = 37;
/** A gateway may run a command until its deadline of 30 s, also after its call has ended with an unknown outcome. */
const RETENTION_MS = 60_000;

export interface WireCommand {
  command: unknown;
  attachment?: string;
}

/** Encodes the commands of one handle, and decodes those that its rules receive. */
export class CommandCodec {
  /** Has the objects of each command as they were at its call, by attachment. */
  readonly #retained = new Map<string | undefined, { root: object; snapshots: Snapshots }>();
  /** Has the time at which each command with an unknown outcome is released, in that order. */
  readonly #releaseTimes = new Map<string, number>();
  /** Searched at the first use, when the program has initialized what its rules read. */
  #captures?: { nodes: WeakSet<object>; isComplete: boolean };

  /** Without `searchCaptures`, no other process runs the commands. */
  constructor(private readonly searchCaptures?: () => Captures) {}

  /** The caller must pass the result to releaseCommand at the end of its call. */
  encodeCommand(command: unknown): WireCommand {
    const fidelity = classifyJSON(command);
    if (fidelity === "invalid") throw new TagstoreError("invalid_argument", "the command is not a JSON value");
    if (!isNode(command) && fidelity === "exact") return { command };
    const snapshots = takeSnapshots(command, (node) => new Snapshot(node, getJSONKind(node)));
    const attachment = this.#isPortable(snapshots)
      ? PORTABLE_PREFIX + crypto.randomUUID() + (fidelity === "exact" ? "" : encodeState(command))
      : LOCAL_PREFIX + crypto.randomUUID();
    this.#retained.set(attachment, { root: command as object, snapshots });
    return { command, attachment };
  }

  releaseCommand({ attachment }: WireCommand, mayStillRun: boolean): void {
    const now = performance.now();
    if (attachment && mayStillRun) this.#releaseTimes.set(attachment, now + RETENTION_MS);
    else this.#retained.delete(attachment);
    for (const [expired, releaseTime] of this.#releaseTimes) {
      if (releaseTime > now) break;
      this.#releaseTimes.delete(expired);
      this.#retained.delete(expired);
    }
  }

  /** Reports false for the local command of another handle, or of a call that has ended. */
  canDecode({ attachment }: WireCommand): boolean {
    return attachment?.[0] !== LOCAL_PREFIX || this.#retained.has(attachment);
  }

  /**
   * Calls `use` with the command as it was at its call, and undoes its changes to that. A command of this
   * handle has the caller's own objects, and copies of those that the caller has changed since.
   */
  useCommand<Result>({ command, attachment }: WireCommand, use: (command: unknown) => Result): Result {
    const retained = this.#retained.get(attachment);
    const encoding = attachment?.slice(ENCODING_OFFSET);
    if (!retained) return use(encoding ? decodeState(encoding) : copyJSON(command));
    const { root, snapshots } = retained;
    const changed = listChanged(snapshots.values()).map(({ node }) => node);
    const copied = findAncestors(changed, snapshots);
    try {
      return use(copied.size > 0 ? copyNodes(root, copied, snapshots) : root);
    } finally {
      for (const snapshot of snapshots.values()) if (!copied.has(snapshot.node)) snapshot.restoreNode();
    }
  }

  /** Reports whether the rules cannot distinguish the objects of a command from their copies. */
  #isPortable(snapshots: Snapshots): boolean {
    if (!this.searchCaptures) return false;
    if (!this.#captures) {
      const { nodes, isComplete } = this.searchCaptures();
      this.#captures = { nodes: new WeakSet(nodes), isComplete };
    }
    const { nodes, isComplete } = this.#captures;
    for (const node of snapshots.keys()) if (nodes.has(node) || hasOmittedKeys(node)) return false;
    return isComplete || snapshots.size <= 1;
  }
}

/** Reports whether JSON omits a property of `node`, such as a symbol or the named property of an array. */
function hasOmittedKeys(node: object): boolean {
  return Reflect.ownKeys(node).length !== (Array.isArray(node) ? node.length + 1 : Object.keys(node).length);
}
