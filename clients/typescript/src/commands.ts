// A command reaches the rules through the gateway, as JSON. A rule may compare one of its objects with its own, as in
// `command.tier === VIP`, so the handle keeps the caller's objects, and the command has an attachment that refers to them.
// Another process can only get a copy. The rules may come to reach any of those objects, so the attachment allows that only
// for a primitive, or with trustsCommandCopies for a command without a nested object.

import type { Captures } from "./captures.js";
import { TagstoreError } from "./error.js";
import { getJSONKind, isNode } from "./graph.js";
import { captureOutcome, repeatOnCopies } from "./isolation.js";
import { classifyJSON, copyJSON } from "./json.js";
import {
  copyNodes,
  findAncestors,
  listChanged,
  listNodes,
  Snapshot,
  takeSnapshots,
  type Snapshots,
} from "./snapshot.js";
import { decodeState, encodeState } from "./state.js";

/** An attachment is one of these, a UUID, and for a portable command that JSON only approximates, its exact encoding. */
const [LOCAL_PREFIX, PORTABLE_PREFIX] = ["@", "#"];
const ENCODING_OFFSET = 37;
/** A gateway may run a command after its call has ended with an unknown outcome. See canDecode for a later run. */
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
  /** Has each object as it was in its last command, or null once it has had other contents in another one. */
  readonly #lastSnapshots = new WeakMap<object, Snapshot | null>();
  /** Searched at the first use, when the program has initialized what its rules read. */
  #captures?: { nodes: WeakSet<object>; isComplete: boolean };

  constructor(
    private readonly searchCaptures: () => Captures,
    private readonly trustsPeers: boolean,
    private readonly trustsCommandCopies: boolean,
  ) {}

  /** The caller must pass the result to releaseCommand at the end of its call. */
  encodeCommand(command: unknown): WireCommand {
    const fidelity = classifyJSON(command);
    if (fidelity === "invalid") throw new TagstoreError("invalid_argument", "the command is not a JSON value");
    if (!isNode(command) && fidelity === "exact") return { command };
    const snapshots = takeSnapshots(command, (node) => new Snapshot(node, getJSONKind(node)));
    for (const [node, snapshot] of snapshots) {
      const last = this.#lastSnapshots.get(node);
      this.#lastSnapshots.set(node, last === null || last?.hasChanged() ? null : snapshot);
    }
    const canCopy = (node: object) => this.trustsCommandCopies && node === command && !this.#isNamed(node, command);
    const attachment =
      this.trustsPeers && [...snapshots.keys()].every(canCopy)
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
   * Calls `use` with a function that returns the command as it was at its call. `use` first gets copies of the objects
   * that the rules did not reach at the search. The rules may reach them by now, so it then runs on the caller's own
   * objects, unless it has changed or frozen a copy.
   */
  useCommand<Result>({ command, attachment }: WireCommand, use: (getCommand: () => unknown) => Result): Result {
    const retained = this.#retained.get(attachment);
    const encoding = attachment?.slice(ENCODING_OFFSET);
    if (!retained) return use(() => (encoding ? decodeState(encoding) : copyJSON(command)));
    const { root, snapshots } = retained;
    const findChanged = () => findAncestors(listNodes(listChanged(snapshots.values())), snapshots);
    const changed = findChanged();
    const copies: Snapshot[] = [];
    const runWithCopies = (copied: Set<object>) => {
      const getCommand = () => {
        const replacements = new Map<unknown, object>();
        const copy = copyNodes(root, new Set([...copied, ...findChanged()]), snapshots, replacements);
        for (const [node, replacement] of replacements)
          copies.push(new Snapshot(replacement, snapshots.get(node as object)!.kind));
        return copy;
      };
      const getResult = captureOutcome(() => use(getCommand));
      const written = listChanged(snapshots.values()).filter(({ node }) => !changed.has(node));
      if (written.length === 0) return getResult;
      const detached = new Set([...copied, ...findAncestors(listNodes(written), snapshots)]);
      const { undone } = repeatOnCopies(written, (copyValue) => use(() => copyValue(root, detached, snapshots)));
      for (const { node, kind } of written) if (!undone.has(node)) snapshots.set(node, new Snapshot(node, kind));
      return getResult;
    };
    const copied = new Set([...snapshots.keys()].filter((node) => changed.has(node) || !this.#isNamed(node, root)));
    const getResult = runWithCopies(copied);
    const isTouched = copies.some((copy) => copy.hasChanged() || copy.hasLostExtensibility());
    // An object that the caller refills is no constant, and a memo by identity would have its earlier contents.
    const refilled = findAncestors(
      [...copied].filter((node) => this.#lastSnapshots.get(node) === null),
      snapshots,
    );
    const kept = new Set([...copied].filter((node) => changed.has(node) || refilled.has(node)));
    return (isTouched || copied.size === kept.size ? getResult : runWithCopies(kept))();
  }

  /** Reports whether the rules could distinguish `node`, which is in the command `root`, from its copy. */
  #isNamed(node: object, root: unknown): boolean {
    if (!this.#captures) {
      const { nodes, isComplete } = this.searchCaptures();
      this.#captures = { nodes: new WeakSet(nodes), isComplete };
    }
    const { nodes, isComplete } = this.#captures;
    return nodes.has(node) || hasOmittedKeys(node) || (!isComplete && node !== root);
  }
}

/** Reports whether JSON omits a property of `node`, such as a symbol or the named property of an array. */
function hasOmittedKeys(node: object): boolean {
  return Reflect.ownKeys(node).length !== (Array.isArray(node) ? node.length + 1 : Object.keys(node).length);
}
