// A command reaches the rules through the gateway, as JSON. If JSON only approximates it, it has an attachment:
// its exact encoding, or a reference to the objects of its caller, which only the caller's own handle can resolve.

import type { Captures } from "./captures.js";
import { TagstoreError } from "./error.js";
import { isNode, takeSnapshots } from "./graph.js";
import { classifyJSON, copyJSON } from "./json.js";
import { decodeState, encodeState } from "./state.js";

/** Starts the attachment of a local command. No encoding starts with it. */
const LOCAL_PREFIX = "@";

export interface WireCommand {
  command: unknown;
  attachment?: string;
}

/** Encodes the commands of one handle, and decodes those that its rules receive. */
export class CommandCodec {
  /** Has a function that returns the command, for each running call with a local one. */
  readonly #localCommands = new Map<string | undefined, () => unknown>();
  /** Searched at the first use, when the program has initialized what its rules read. */
  #captures?: Captures;

  constructor(private readonly searchCaptures: () => Captures) {}

  /** The caller must pass the result to releaseCommand at the end of its call. */
  encodeCommand(command: unknown): WireCommand {
    const fidelity = classifyJSON(command);
    if (fidelity === "invalid") throw new TagstoreError("invalid_argument", "the command is not a JSON value");
    const localNodes = this.#findLocalNodes(command, true, []);
    if (localNodes.length === 0)
      return { command, attachment: fidelity === "exact" ? undefined : encodeState(command) };
    const attachment = LOCAL_PREFIX + crypto.randomUUID();
    this.#localCommands.set(attachment, retainCommand(command, localNodes));
    return { command, attachment };
  }

  releaseCommand({ attachment }: WireCommand): void {
    this.#localCommands.delete(attachment);
  }

  /** Reports false for the local command of another handle, or of a call that has ended. */
  canDecode({ attachment }: WireCommand): boolean {
    return attachment?.[0] !== LOCAL_PREFIX || this.#localCommands.has(attachment);
  }

  /** Returns a copy, apart from the local objects. */
  decodeCommand({ command, attachment }: WireCommand): unknown {
    if (!attachment) return copyJSON(command);
    return attachment[0] === LOCAL_PREFIX ? this.#localCommands.get(attachment)!() : decodeState(attachment);
  }

  /** Appends to `found` the objects in `value` that the rules could distinguish from their copies. */
  #findLocalNodes(value: unknown, isRoot: boolean, found: object[]): object[] {
    if (!isNode(value)) return found;
    const { nodes, isComplete } = (this.#captures ??= this.searchCaptures());
    const children = Array.isArray(value) ? value : Object.values(value);
    const hasOmittedKeys = Reflect.ownKeys(value).length !== children.length + (Array.isArray(value) ? 1 : 0);
    if (nodes.has(value) || hasOmittedKeys || !(isComplete || isRoot)) found.push(value);
    else for (const child of children) this.#findLocalNodes(child, false, found);
    return found;
  }
}

/** Returns a function that copies `command` as it is now. The copy has each of `localNodes` itself, unless that has changed. */
function retainCommand(command: unknown, localNodes: object[]): () => unknown {
  const indexes = new Map(localNodes.map((node, index) => [node, index]));
  const retained = localNodes.map((node) => ({
    node,
    copy: copyJSON(node),
    snapshots: [...takeSnapshots(node).values()],
  }));
  const references = {
    findIndex: (node: object) => indexes.get(node),
    getValue(index: number) {
      const { node, copy, snapshots } = retained[index]!;
      return snapshots.some((snapshot) => snapshot.hasChanged()) ? copyJSON(copy) : node;
    },
  };
  const text = encodeState(command, references);
  return () => decodeState(text, references);
}
