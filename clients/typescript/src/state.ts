// A gateway stores small states as text. A state must come back indistinguishable, or a decision would depend
// on where its state had been. So the encoding keeps types, shared references, cycles and the identity
// of constants, and refuses what it cannot keep.

import { checkCopyable, getKind, haveSameElements, isNode, KINDS } from "./graph.js";
import type { VisitShared } from "./pair.js";

/** Numbers the objects that keep their identity. */
interface References {
  findIndex(node: object): number | undefined;
  getValue(index: number, copies: Map<unknown, object>, visitShared?: VisitShared): unknown;
}

/** The first element of an array is its tag: an index into KINDS, or a name. */
type Tagged = string | number | boolean | null | Tagged[];

/** Collects what encodeState meets. */
export class Traversal {
  readonly nodeIndexes = new Map<object, number>();
  /** Has the contents of each node, by its index. */
  readonly nodeContents: unknown[][] = [];
  /** Has the target of each reference to a shared constant. */
  readonly constantNodes: object[] = [];

  /** Once `remainingCount` values are encoded, it becomes negative, and the text is incomplete. */
  constructor(public remainingCount = Infinity) {}

  hasChanged(node: object): boolean {
    return !haveSameElements(getKind(node).readContents(node), this.nodeContents[this.nodeIndexes.get(node)!]!);
  }
}

/** Returns the text of `state`. Throws for a function, an accessor or a class instance. A symbol becomes its name. */
export function encodeState(state: unknown, constants?: References, traversal?: Traversal): string {
  if (Number.isFinite(state) && state !== 0) return `${state}`;
  if (!isNode(state)) return JSON.stringify(tagPrimitive(state));
  const { nodeIndexes } = (traversal ??= new Traversal());
  const buffers = new Set<ArrayBufferLike>();
  const addTags = (value: unknown): Tagged => {
    if (!isNode(value)) return tagPrimitive(value);
    if (traversal.remainingCount < 0) return null;
    const constantIndex = constants?.findIndex(value);
    if (constantIndex !== undefined) {
      traversal.constantNodes.push(value);
      return ["constant", constantIndex];
    }
    if (nodeIndexes.has(value)) return ["node", nodeIndexes.get(value)!];
    nodeIndexes.set(value, nodeIndexes.size);
    const kind = getKind(value);
    checkCopyable(value, kind, buffers);
    const contents = kind.readContents(value);
    traversal.nodeContents.push(contents);
    if ((traversal.remainingCount -= contents.length) < 0) return null;
    const tagged: Tagged[] = [KINDS.indexOf(kind)];
    for (const child of contents) tagged.push(addTags(child));
    return tagged;
  };
  return JSON.stringify(addTags(state));
}

function tagPrimitive(value: unknown): Tagged {
  if (value === undefined) return ["undefined"];
  if (typeof value === "symbol") return ["symbol", String(value)];
  if (typeof value === "bigint") return ["bigint", `${value}`];
  if (Object.is(value, -0)) return ["number", "-0"];
  return typeof value === "number" && !Number.isFinite(value) ? ["number", `${value}`] : (value as Tagged);
}

/** Reports whether the state that `text` encodes may have a symbol, which cannot be decoded. */
export function hasSymbol(text: string): boolean {
  return text.includes('["symbol"');
}

/** Returns a new copy of the state that `text` encodes. */
export function decodeState(text: string, constants?: References, visitShared?: VisitShared): unknown {
  const root: Tagged = JSON.parse(text);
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
    if (tag === "constant") return constants!.getValue(argument, copies, visitShared);
    const kind = KINDS[tag as number]!;
    const node = kind.createEmpty(value.length - 1);
    nodes.push(node);
    kind.writeContents(node, value.slice(1).map(removeTags));
    return node;
  };
  return removeTags(root);
}
