// A rule may compare a part of its command with an object of its own, as in `command.tier === VIP`, and
// a copy of the command would fail that. A pure function gets such an object only through the variables that
// its source text names. So the objects that these variables reach are the only ones whose identity can matter.

import { importBuiltin } from "./builtin.js";
import { isNode } from "./graph.js";

const IDENTIFIER = /[\p{ID_Start}$_][\p{ID_Continue}$]*/gu;
/** Matches the start of a function that has its own `this`, unlike an arrow function. */
const OWN_RECEIVER = /^(?!(async\s*)?(\(|[\w$]+\s*=>))/;
const BRIDGE_NAME = "__tagstoreBridge";

/** The objects that some functions reach. */
export interface Captures {
  nodes: WeakSet<object>;
  /** False if they may reach more: without node:inspector, or through the `this` of an arrow function, which it omits. */
  isComplete: boolean;
}

/** The part of node:inspector's Session that is used here. On its own thread it answers synchronously. */
interface InspectorSession {
  connect(): void;
  disconnect(): void;
  on(event: string, listener: (message: { params: { scriptId: string; url: string } }) => void): void;
  post(method: string, parameters: object, callback: (error: Error | null, result: unknown) => void): void;
}

interface RemoteProperty {
  name: string;
  value?: { objectId?: string; value?: { scriptId?: string } };
}

/** Reads what reflection cannot: scopes, private fields, bound arguments and the entries of weak collections. */
class Inspector {
  /** Passes values between this code and the inspector. */
  readonly #bridge: unknown[] = [];
  readonly #bridgeId: string;
  readonly #urls = new Map<string | undefined, string>();

  constructor(readonly session: InspectorSession) {
    session.connect();
    session.on("Debugger.scriptParsed", ({ params }) => this.#urls.set(params.scriptId, params.url));
    this.#postMessage("Debugger.enable", {});
    Reflect.set(globalThis, BRIDGE_NAME, this.#bridge);
    this.#bridgeId = this.#postMessage("Runtime.evaluate", { expression: BRIDGE_NAME }).result.objectId;
    Reflect.deleteProperty(globalThis, BRIDGE_NAME);
  }

  /** Returns the hidden objects of `node` by name, and the script of a function. */
  inspectNode(node: object): { values: Map<string, unknown>; url?: string } {
    this.#bridge.push(node);
    const request = { objectId: this.#callBridge("pop", []), ownProperties: true };
    const { internalProperties = [], privateProperties = [] } = this.#postMessage("Runtime.getProperties", request);
    const properties: RemoteProperty[] = [...internalProperties, ...privateProperties];
    const location = properties.find(({ name }) => name === "[[FunctionLocation]]")?.value?.value;
    const objects = properties.filter(({ value }) => value?.objectId);
    this.#callBridge("push", objects);
    const values = new Map(
      objects.map(({ name }, index) => [name[0] === "#" ? `${index}` : name, this.#bridge[index]]),
    );
    this.#bridge.length = 0;
    return { values, url: this.#urls.get(location?.scriptId) };
  }

  #callBridge(method: "push" | "pop", properties: RemoteProperty[]): string {
    return this.#postMessage("Runtime.callFunctionOn", {
      objectId: this.#bridgeId,
      functionDeclaration: `function (...values) { return this.${method}(...values); }`,
      arguments: properties.map(({ value }) => ({ objectId: value!.objectId })),
    }).result.objectId;
  }

  #postMessage(method: string, parameters: object): any {
    let answer: [Error | null, unknown] = [new Error(`the inspector has not answered ${method}`), undefined];
    this.session.post(method, parameters, (error, result) => (answer = [error, result]));
    if (answer[0]) throw answer[0];
    return answer[1];
  }
}

class CaptureSearch {
  isComplete: boolean;
  readonly #isHiddenByPrototype = new Map<object | null, boolean>([[null, false]]);

  constructor(private readonly inspector?: Inspector) {
    this.isComplete = inspector !== undefined;
    for (const { prototype } of [Function, WeakMap, WeakSet, WeakRef]) this.#isHiddenByPrototype.set(prototype, true);
  }

  listReferences(node: object): unknown[] {
    const source = typeof node === "function" ? Function.prototype.toString.call(node) : "";
    if (node === globalThis || ArrayBuffer.isView(node) || /^function [^(].*\{ \[native code] }$/.test(source))
      return [];
    const prototype = Object.getPrototypeOf(node);
    const hidden = this.#hasHiddenValues(prototype) ? this.inspector?.inspectNode(node) : undefined;
    if (hidden?.url?.startsWith("node:")) return [];
    const names = new Set(source.match(IDENTIFIER));
    if (names.has("this") && !OWN_RECEIVER.test(source) && !hidden?.url?.includes("node_modules"))
      this.isComplete = false;
    const scopes = Array.from((hidden?.values.get("[[Scopes]]") ?? []) as ArrayLike<{ object: object }>);
    hidden?.values.delete("[[Scopes]]");
    const readVariable = (name: string) =>
      readProperty(scopes.find(({ object }) => name in object)?.object ?? {}, name);
    return [
      prototype,
      ...Reflect.ownKeys(node).flatMap((key) => readProperty(node, key)),
      ...[...names].flatMap(readVariable),
      ...(hidden?.values.values() ?? []),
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

/** Returns a getter without calling it. */
function readProperty(node: object, key: PropertyKey): unknown[] {
  const descriptor = Reflect.getOwnPropertyDescriptor(node, key);
  return [descriptor?.get ?? descriptor?.value];
}

/** Returns a function that searches the objects that `roots` reach at its call. */
export async function loadCaptureSearch(roots: object[]): Promise<() => Captures> {
  const module = await importBuiltin("inspector").catch(() => undefined);
  return () => {
    const inspector = ignoreException(() => new Inspector(new module.Session()));
    const [search, nodes] = [new CaptureSearch(inspector), new Set(roots)];
    // A revoked proxy throws, and so does the prototype of a subclass of Map.
    for (const node of nodes)
      for (const value of ignoreException(() => search.listReferences(node)) ?? []) if (isNode(value)) nodes.add(value);
    inspector?.session.disconnect();
    return { nodes: new WeakSet(nodes), isComplete: search.isComplete };
  };
}

function ignoreException<Value>(compute: () => Value): Value | undefined {
  try {
    return compute();
  } catch {
    return undefined;
  }
}
