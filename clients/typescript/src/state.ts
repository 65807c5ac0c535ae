// A gateway stores states as text. A state must come back indistinguishable, or a decision would depend
// on where its state had been. So the encoding keeps types, shared references, cycles and the identity
// of constants, and refuses what it cannot keep.

import type { Constants } from "./constants.js";
import { checkCopyable, getKind, isNode, KINDS } from "./graph.js";

/** Starts a state that has a meaning only in this process. The gateway does not pass it on. */
export const LOCAL_STATE_PREFIX = "@";

/** The first element of an array is its tag: an index into KINDS, or a name. */
type Tagged = string | number | boolean | null | Tagged[];

/** Returns the text of `state`. Throws for a function, an accessor or a class instance. */
export function encodeState(state: unknown, constants?: Constants): string {
  const nodeIndexes = new Map<unknown, number>();
  const buffers = new Set<ArrayBufferLike>();
  let prefix = "";
  const addTags = (value: unknown): Tagged => {
    if (!isNode(value) && typeof value !== "symbol") return tagPrimitive(value);
    // A symbol has no contents, so nothing can change it.
    if (typeof value === "symbol") constants?.addValue(value);
    const constantIndex = constants?.findIndex(value);
    if (constantIndex !== undefined) {
      if (constantIndex >= constants!.initialCount) prefix = LOCAL_STATE_PREFIX;
      return ["constant", constantIndex];
    }
    if (typeof value === "symbol") return String(value);
    if (nodeIndexes.has(value)) return ["node", nodeIndexes.get(value)!];
    nodeIndexes.set(value, nodeIndexes.size);
    const kind = getKind(value);
    checkCopyable(value, kind, buffers);
    return [KINDS.indexOf(kind), ...kind.readContents(value).map(addTags)];
  };
  const text = JSON.stringify(addTags(state));
  return prefix + text;
}

function tagPrimitive(value: unknown): Tagged {
  if (value === undefined) return ["undefined"];
  if (typeof value === "bigint") return ["bigint", `${value}`];
  if (Object.is(value, -0)) return ["number", "-0"];
  return typeof value === "number" && !Number.isFinite(value) ? ["number", `${value}`] : (value as Tagged);
}

/** Returns a new copy of the state that `text` encodes. */
export function decodeState(text: string, constants?: Constants): unknown {
  const root: Tagged = JSON.parse(text.startsWith(LOCAL_STATE_PREFIX) ? text.slice(1) : text);
  if (!Array.isArray(root)) return root;
  const nodes: object[] = [];
  const copies = new Map<unknown, object>();
  const removeTags = (value: Tagged): unknown => {
    if (!Array.isArray(value)) return value;
    const [tag, argument] = value as [string | number, any];
    if (tag === "undefined") return undefined;
    if (tag === "bigint") return BigInt(argument);
    if (tag === "number") return Number(argument);
    if (tag === "node") return nodes[argument];
    if (tag === "constant") return constants!.getValue(argument, copies);
    const kind = KINDS[tag as number]!;
    const node = kind.createEmpty(value.length - 1);
    nodes.push(node);
    kind.writeContents(node, value.slice(1).map(removeTags));
    return node;
  };
  return removeTags(root);
}
