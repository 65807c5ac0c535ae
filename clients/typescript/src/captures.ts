// A rule may compare a part of its command or state with an object of its own, as in `command.tier === VIP`, and
// a copy would fail that. A pure function gets such an object only through the variables that its source text names.

import { isNode } from "./graph.js";
import { listIdentifiers, loadInspector, type Inspector } from "./inspector.js";

/** Matches the start of a function that has its own `this`, unlike an arrow function. */
const OWN_RECEIVER = /^(?!(async\s*)?(\(|[\w$]+\s*=>))/;

/** Matches a function of the runtime, but neither a bound one nor one of WebAssembly, whose name is its index. */
const BUILTIN_SOURCE = /^function [^(\d].*\{ \[native code] }$/;

/** Has the internals of clients, which rules cannot use. They hold the results of earlier searches. */
export const unsearchedObjects = new WeakSet<object>();

/** The objects that some functions reach. */
export interface Captures {
  nodes: Set<object>;
  /** False if they may reach more: without node:inspector, or through the `this` of an arrow function, which it omits. */
  isComplete: boolean;
  /** The code of the functions among `nodes`, apart from that of the runtime. */
  scriptIds: Set<string>;
}

/** Searches the objects that `roots` reach at its call. */
export type SearchCaptures = (roots: unknown[]) => Captures;

class CaptureSearch implements Captures {
  readonly nodes = new Set<object>();
  isComplete: boolean;
  readonly scriptIds = new Set<string>();
  readonly #isHiddenByPrototype = new Map<object | null, boolean>([[null, false]]);

  constructor(private readonly inspector?: Inspector) {
    this.isComplete = inspector !== undefined;
    for (const { prototype } of [Function, WeakMap, WeakSet, WeakRef]) this.#isHiddenByPrototype.set(prototype, true);
  }

  visitRoots(roots: unknown[]): void {
    const addValue = (value: unknown) => isNode(value) && this.nodes.add(value);
    roots.forEach(addValue);
    for (const node of this.nodes) {
      // The prototype of a subclass of Map throws.
      ignoreException(() => this.#listReferences(node))?.forEach(addValue);
    }
  }

  #listReferences(node: object): unknown[] {
    // The traps of a proxy can return new objects without end. Its target and handler reach all that it has.
    if (this.inspector?.isProxy(node)) return this.inspector.inspectNode(node).internalValues;
    const source = typeof node === "function" ? Function.prototype.toString.call(node) : "";
    if (node === globalThis || unsearchedObjects.has(node) || ArrayBuffer.isView(node) || BUILTIN_SOURCE.test(source))
      return [];
    const prototype = Object.getPrototypeOf(node);
    const hidden = this.#hasHiddenValues(prototype) ? this.inspector?.inspectNode(node) : undefined;
    const url = hidden?.scriptId && this.inspector!.findScriptUrl(hidden.scriptId);
    if (url?.startsWith("node:")) return [];
    if (hidden?.scriptId) this.scriptIds.add(hidden.scriptId);
    const isLibrary = url?.includes("node_modules");
    const names = listIdentifiers(source);
    if (!isLibrary && usesLexicalThis(source)) this.isComplete = false;
    const readVariable = (name: string) => {
      const scope = hidden?.scopes.find(({ object }) => name in object);
      return scope ? readProperty(scope.object, name) : [];
    };
    return [
      prototype,
      typeof WebAssembly === "object" && node instanceof WebAssembly.Instance && node.exports,
      ...Reflect.ownKeys(node).flatMap((key) => readProperty(node, key)),
      ...[...names].flatMap(readVariable),
      ...(hidden ? [...hidden.internalValues, ...hidden.privateValues] : []),
      ...(node instanceof Map || node instanceof Set ? [...node.keys(), ...node.values()] : []),
    ];
  }

  #hasHiddenValues(prototype: object | null): boolean {
    let isHidden = this.#isHiddenByPrototype.get(prototype);
    isHidden ??= `${prototype!.constructor}`.includes("#") || this.#hasHiddenValues(Object.getPrototypeOf(prototype));
    this.#isHiddenByPrototype.set(prototype, isHidden);
    return isHidden;
  }
}

/** Reports whether `source` is that of an arrow function that names `this`, which the inspector omits from its scopes. */
export function usesLexicalThis(source: string): boolean {
  return !OWN_RECEIVER.test(source) && usesThis(source);
}

/** Reports whether the function `source` may have `this` outside its comments and strings. */
export function usesThis(source: string): boolean {
  if (!listIdentifiers(source).has("this")) return false;
  // The replacement is a syntax error only in code. The text is parsed as an expression and as a method, and never runs.
  const text = source.replace(/\bthis\b/g, "@@");
  return ![`(${text})`, `({${text}})`].some((body) => ignoreException(() => new Function(body)));
}

/** Returns a getter without calling it. */
function readProperty(node: object, key: PropertyKey): unknown[] {
  const descriptor = Reflect.getOwnPropertyDescriptor(node, key);
  return [descriptor?.get ?? descriptor?.value];
}

export async function loadCaptureSearch(): Promise<SearchCaptures> {
  const connectInspector = await loadInspector();
  return (roots) => {
    const inspector = connectInspector();
    try {
      const search = new CaptureSearch(inspector);
      search.visitRoots(roots);
      const { nodes, isComplete, scriptIds } = search;
      return { nodes, isComplete, scriptIds };
    } finally {
      inspector?.disconnect();
    }
  };
}

function ignoreException<Value>(compute: () => Value): Value | undefined {
  try {
    return compute();
  } catch {
    return undefined;
  }
}
