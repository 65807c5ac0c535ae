// Client.decide folds into the caller's own objects, which may be instances of classes. After a conflict it must undo
// what `decide` has changed. It cannot write a private field or a variable of a closure, so it finds out whether it would have to.

import { unsearchedObjects, usesLexicalThis, type Captures } from "./captures.js";
import { haveSameElements, isNode, OPAQUE } from "./graph.js";
import { listIdentifiers, type HiddenValues, type Inspector } from "./inspector.js";
import { listChanged, Snapshot, takeSnapshots, type Snapshots } from "./snapshot.js";

const OUTER_SCOPE = /^(Module|Script|Global)/;
const FIELD_ASSIGNMENT = /(?<![.\w$])(?:this\.)?([\w$]+)\s*=\s*$/;
const LIBRARY_URL = /^node:|node_modules/;

/** What the instances of a class have besides their properties. */
interface ClassInfo {
  hasPrivateFields: boolean;
  /** Those that its methods name. A compiler for an earlier target turns each private field into one. */
  weakMaps: WeakMap<any, unknown>[];
}

const classesByPrototype = new WeakMap<object, ClassInfo>();

const urlsByFunction = new WeakMap<Function, string>();

/** The contents of a state before `decide`. */
export class UndoLog {
  readonly #snapshots: Snapshots = new Map();
  readonly #hiddenValues = new Map<object, unknown[]>();
  /** What closures of the state hold. It may belong to others, so it is compared but not restored. */
  readonly #captured: Snapshots = new Map();
  readonly #pendingCaptures: unknown[] = [];
  /** Has the arrow functions that are fields of a recorded instance, which is their `this`. */
  readonly #fieldFunctions = new Set<unknown>();
  #changed: Snapshot[] = [];
  /** The objects of #changed as `decide` has left them. */
  #finalSnapshots: Snapshot[] = [];
  /** The reason why the changes cannot be undone. */
  #obstacle?: string;
  #inspector?: Inspector;

  constructor(
    state: unknown,
    private readonly connectInspector: () => Inspector | undefined,
  ) {
    try {
      this.#recordValues([state], this.#snapshots);
      this.#recordValues(this.#pendingCaptures, this.#captured);
      for (const node of this.#hiddenValues.keys())
        if (typeof node === "function" && usesLexicalThis(readSource(node)) && !this.#fieldFunctions.has(node))
          this.#obstacle = "the state has an arrow function whose this cannot be compared";
    } finally {
      this.#disconnectInspector();
    }
  }

  /** Must follow the synchronous part of `decide`. A later change may be that of another caller. */
  recordChanges(): void {
    this.#changed = listChanged(this.#snapshots.values());
    this.#finalSnapshots = this.#changed.map(({ node }) => new Snapshot(node));
  }

  /** Must follow the end of `decide`. Finds the changes that cannot be undone. */
  findObstacles(isAsynchronous: boolean): void {
    if (isAsynchronous && listChanged(this.#snapshots.values()).length > this.#changed.length)
      this.#obstacle = "the state has changed after an await of decide, possibly by another caller";
    if (listChanged(this.#captured.values()).length > 0) this.#obstacle = "decide has changed an object of a closure";
    try {
      for (const [node, values] of this.#hiddenValues)
        if (!haveSameElements(this.#readHiddenValues(node), values))
          this.#obstacle ??= `decide has changed a private field, an entry or a variable of a ${node.constructor?.name}`;
    } finally {
      this.#disconnectInspector();
    }
  }

  /** Returns the reason why the state may not be as before. `searchNamed` returns what `decide` reaches without its state. */
  undoChanges(searchNamed: () => Captures): string | undefined {
    // A restore would erase the other caller's change too, so a shared generator would repeat its IDs.
    if (listChanged(this.#finalSnapshots).length > 0)
      return "an object that decide has changed has changed again, possibly by another caller";
    if (this.#obstacle || this.#changed.length === 0) return this.#obstacle;
    // A table that `decide` fills only once would stay empty.
    const { nodes, isComplete } = searchNamed();
    if (!isComplete || this.#changed.some(({ node }) => nodes.has(node)))
      return "decide has changed an object that it may also reach through a variable or this";
    return this.#changed.every((snapshot) => snapshot.restoreNode())
      ? undefined
      : "decide has changed and frozen an object";
  }

  #recordValues(pending: unknown[], snapshots: Snapshots): void {
    const isCaptured = snapshots === this.#captured;
    // Some libraries of decimal numbers keep the class in each instance.
    const classes = new Set<unknown>();
    const takeSnapshot = (node: object) => {
      if (this.#snapshots.has(node) || this.#captured.has(node) || classes.has(node) || unsearchedObjects.has(node))
        return undefined;
      if (typeof node === "function" && this.#findUrl(node).startsWith("node:")) return undefined;
      // A logger or a connection reaches much of the process, so its snapshots would take seconds.
      if (typeof node !== "function" && isCaptured && this.#isLibraryObject(node)) {
        this.#obstacle = "a closure of the state holds a proxy or an object of a package, which cannot be compared";
        return undefined;
      }
      const constructor = Object.getOwnPropertyDescriptor(node, "constructor")?.value;
      if (typeof constructor === "function") classes.add(constructor);
      return new Snapshot(node);
    };
    while (pending.length > 0) {
      for (const [node, snapshot] of takeSnapshots(pending.pop(), takeSnapshot)) {
        snapshots.set(node, snapshot);
        if (snapshot.kind !== OPAQUE) continue;
        for (const field of listFieldFunctions(node)) this.#fieldFunctions.add(field);
        const values = this.#readHiddenValues(node);
        this.#hiddenValues.set(node, values);
        const target = typeof node === "function" ? this.#pendingCaptures : pending;
        for (const value of values) if (isNode(value)) target.push(value);
      }
    }
  }

  #isLibraryObject(node: object): boolean {
    if (this.#getInspector()?.isProxy(node)) return true;
    const constructor = Object.getPrototypeOf(node)?.constructor;
    return typeof constructor === "function" && LIBRARY_URL.test(this.#findUrl(constructor));
  }

  /** Returns the URL of the script that defines `node`, or "". */
  #findUrl(node: Function): string {
    if (!urlsByFunction.has(node)) {
      const inspector = this.#getInspector();
      const scriptId = inspector?.inspectNode(node).scriptId;
      urlsByFunction.set(node, (scriptId && inspector!.findScriptUrl(scriptId)) ?? "");
    }
    return urlsByFunction.get(node)!;
  }

  #readHiddenValues(node: object): unknown[] {
    if (typeof node === "function") return this.#readClosure(node);
    // Reading searchParams fills a private field.
    if (Object.getPrototypeOf(node) === URL.prototype) return [(node as URL).href];
    const { hasPrivateFields, weakMaps } = this.#getClassInfo(node);
    return [
      ...Reflect.ownKeys(node).flatMap((key) => Object.getOwnPropertyDescriptor(node, key)?.get ?? []),
      ...(hasPrivateFields ? this.#getInspector()!.inspectNode(node).privateValues : []),
      ...weakMaps.map((weakMap) => weakMap.get(node)),
      ...(node instanceof Map ? [...Map.prototype.entries.call(node)].flat() : []),
      ...(node instanceof Set ? Set.prototype.values.call(node) : []),
      ...(node instanceof WeakMap || node instanceof WeakSet ? this.#readWeakEntries(node) : []),
      ...(node instanceof WeakRef ? [node.deref()] : []),
      ...(node instanceof Date ? [Date.prototype.getTime.call(node)] : []),
      ...(node instanceof DataView ? [node.buffer] : []),
      ...(node instanceof ArrayBuffer ? new Uint8Array(node) : []),
    ];
  }

  #readWeakEntries(collection: object): unknown[] {
    const entries = this.#getInspector()?.inspectNode(collection).internalValues.find(Array.isArray) ?? [];
    return Array.from(entries, ({ key, value }) => [key, value]).flat();
  }

  /** Returns what `closure` is bound to, and the variables of enclosing functions and blocks that it names. */
  #readClosure(closure: Function): unknown[] {
    const hidden = this.#getInspector()?.inspectNode(closure);
    if (!hidden) return [];
    const variables = listVariables(closure, hidden).filter(({ isOuter }) => !isOuter);
    return [...hidden.boundValues, ...variables.map(({ value }) => value)];
  }

  #getClassInfo(node: object): ClassInfo {
    const key = Object.getPrototypeOf(node) ?? Object.prototype;
    let info = classesByPrototype.get(key);
    if (info) return info;
    const inspector = this.#getInspector();
    info = { hasPrivateFields: !!inspector?.inspectNode(node).privateValues.length, weakMaps: [] };
    for (let prototype = key; inspector && prototype; prototype = Object.getPrototypeOf(prototype)) {
      const descriptors: PropertyDescriptorMap = Object.getOwnPropertyDescriptors(prototype);
      for (const method of Object.values(descriptors).flatMap(({ value, get, set }) => [value, get, set]))
        for (const { value } of typeof method === "function"
          ? listVariables(method, inspector.inspectNode(method))
          : [])
          if (value instanceof WeakMap && !info.weakMaps.includes(value)) info.weakMaps.push(value);
    }
    if (inspector) classesByPrototype.set(key, info);
    return info;
  }

  #getInspector(): Inspector | undefined {
    this.#inspector ??= this.connectInspector();
    if (!this.#inspector)
      this.#obstacle = "the state has a function or an instance, and the runtime lacks node:inspector";
    return this.#inspector;
  }

  #disconnectInspector(): void {
    this.#inspector?.disconnect();
    this.#inspector = undefined;
  }
}

function readSource(node: Function): string {
  return Function.prototype.toString.call(node);
}

/** Returns the functions that a class of `instance` defines as `name = ...` or `this.name = ...`. */
function listFieldFunctions(instance: object): Function[] {
  return Object.entries(Object.getOwnPropertyDescriptors(instance)).flatMap(([name, { value }]) => {
    if (typeof value !== "function") return [];
    for (let prototype = Object.getPrototypeOf(instance); prototype; prototype = Object.getPrototypeOf(prototype)) {
      const prefixes = `${prototype.constructor}`.split(readSource(value)).slice(0, -1);
      if (prefixes.some((prefix) => FIELD_ASSIGNMENT.exec(prefix)?.[1] === name)) return [value];
    }
    return [];
  });
}

/** Returns the variables around `method` that it names. `isOuter` is false for those of an enclosing function or block. */
function listVariables(method: Function, { scopes }: HiddenValues): { value: unknown; isOuter: boolean }[] {
  return [...listIdentifiers(readSource(method))].flatMap((name) => {
    const scope = scopes.find(({ object }) => Object.hasOwn(object, name));
    const value = scope && Object.getOwnPropertyDescriptor(scope.object, name)!.value;
    return scope ? { value, isOuter: OUTER_SCOPE.test(scope.description) } : [];
  });
}
