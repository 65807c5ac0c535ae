// Client.decide folds into the caller's own objects, which may be instances of classes. After a conflict it must undo
// what `decide` has changed. It cannot write a private field or a variable of a closure, so it finds out whether it would have to.

import { haveSameElements, isNode, OPAQUE } from "./graph.js";
import { listIdentifiers, type Inspector } from "./inspector.js";
import { listChanged, Snapshot, takeSnapshots, type Snapshots } from "./snapshot.js";

/** The prototypes of the runtime whose objects have no internal state that readHiddenValues or a snapshot omits. */
const TRANSPARENT_CLASS_NAME =
  /^(Object|Array|Map|Set|Date|RegExp|\w*Function|\w*Error|TypedArray|(Big)?(Int|Uint|Float)\d+\w*Array)$/;
const OUTER_SCOPE = /^(Module|Script|Global)/;

/** What the instances of a class have besides their properties. */
interface ClassInfo {
  hasPrivateFields: boolean;
  /** Those that its methods name. A compiler for an earlier target turns each private field into one. */
  weakMaps: WeakMap<object, unknown>[];
  isTransparent: boolean;
}

const classesByPrototype = new WeakMap<object, ClassInfo>();

/** The contents of a state before `decide`. */
export class UndoLog {
  readonly #snapshots: Snapshots = new Map();
  readonly #hiddenValues = new Map<object, unknown[]>();
  #changed: Snapshot[] = [];
  /** The reason why the changes cannot be undone. */
  #obstacle?: string;
  #inspector?: Inspector;

  constructor(
    state: unknown,
    private readonly connectInspector: () => Inspector | undefined,
  ) {
    try {
      this.#recordValues([state]);
    } finally {
      this.#disconnectInspector();
    }
  }

  /** Must follow `decide` directly. A later change to an object that the state shares is that of another caller. */
  recordChanges(): void {
    this.#changed = listChanged(this.#snapshots.values());
    try {
      for (const [node, values] of this.#hiddenValues)
        if (!haveSameElements(this.#readHiddenValues(node), values))
          this.#obstacle ??= `decide has changed a private field, an entry or a variable of a ${node.constructor?.name}`;
    } finally {
      this.#disconnectInspector();
    }
  }

  /** Returns the reason why the state is not as before, if it is not. */
  undoChanges(): string | undefined {
    for (const snapshot of this.#changed)
      if (!snapshot.restoreNode()) this.#obstacle ??= "decide has changed and frozen an object";
    return this.#obstacle;
  }

  #recordValues(pending: unknown[]): void {
    // Some libraries of decimal numbers keep the class in each instance.
    const classes = new Set<unknown>();
    const takeSnapshot = (node: object) => {
      if (this.#snapshots.has(node) || classes.has(node)) return undefined;
      const constructor = Object.getOwnPropertyDescriptor(node, "constructor")?.value;
      if (typeof constructor === "function") classes.add(constructor);
      return new Snapshot(node);
    };
    while (pending.length > 0) {
      for (const [node, snapshot] of takeSnapshots(pending.pop(), takeSnapshot)) {
        this.#snapshots.set(node, snapshot);
        if (snapshot.kind !== OPAQUE) continue;
        const values = this.#readHiddenValues(node);
        this.#hiddenValues.set(node, values);
        for (const value of values) if (isNode(value)) pending.push(value);
      }
    }
  }

  #readHiddenValues(node: object): unknown[] {
    // A snapshot cannot see behind an accessor.
    const accessors = Reflect.ownKeys(node).map((key) => Object.getOwnPropertyDescriptor(node, key)?.get);
    const { hasPrivateFields, weakMaps, isTransparent } = this.#getClassInfo(node);
    if (!isTransparent)
      this.#obstacle ??= `the state contains a ${node.constructor?.name}, whose contents cannot be read`;
    return [
      ...this.#readClosures([node, ...accessors]),
      ...(hasPrivateFields ? this.#getInspector()!.inspectNode(node).privateValues : []),
      ...weakMaps.map((weakMap) => weakMap.get(node)),
      ...(node instanceof Map ? [...Map.prototype.entries.call(node)].flat() : []),
      ...(node instanceof Set ? Set.prototype.values.call(node) : []),
      ...(node instanceof Date ? [Date.prototype.getTime.call(node)] : []),
    ];
  }

  /** Returns the primitive variables of the closures among `values`, and of the closures that those name. */
  #readClosures(values: unknown[]): unknown[] {
    const closures = new Set(values.filter((value) => typeof value === "function"));
    const primitives: unknown[] = [];
    for (const closure of closures) {
      for (const { value, isOuter } of this.#obstacle ? [] : this.#listVariables(closure)) {
        if (isOuter) continue;
        if (typeof value === "function") closures.add(value);
        // It may be part of the state, or a whole CommonJS module.
        else if (isNode(value)) this.#obstacle ??= "the state contains a closure with an object that may have changed";
        else primitives.push(value);
      }
    }
    return primitives;
  }

  #getClassInfo(node: object): ClassInfo {
    const key = Object.getPrototypeOf(node) ?? Object.prototype;
    let info = classesByPrototype.get(key);
    if (info) return info;
    const inspector = this.#getInspector();
    info = {
      hasPrivateFields: !!inspector?.inspectNode(node).privateValues.length,
      weakMaps: [],
      isTransparent: !!inspector,
    };
    for (let prototype = key; prototype; prototype = Object.getPrototypeOf(prototype)) {
      const descriptors: PropertyDescriptorMap = Object.getOwnPropertyDescriptors(prototype);
      const constructor = Object.getOwnPropertyDescriptor(prototype, "constructor")?.value;
      const isNative = constructor
        ? /\[native code]\s*}$/.test(`${constructor}`)
        : Object.hasOwn(prototype, Symbol.toStringTag);
      if (isNative) info.isTransparent &&= TRANSPARENT_CLASS_NAME.test(constructor?.name);
      const methods = isNative ? [] : Object.values(descriptors).flatMap(({ value, get, set }) => [value, get, set]);
      for (const method of methods)
        for (const { value } of typeof method === "function" ? this.#listVariables(method) : [])
          if (value instanceof WeakMap && !info.weakMaps.includes(value)) info.weakMaps.push(value);
    }
    classesByPrototype.set(key, info);
    return info;
  }

  /** Returns the variables around `method` that it names. `isOuter` is false for those of an enclosing function or block. */
  #listVariables(method: Function): { value: unknown; isOuter: boolean }[] {
    const scopes = this.#getInspector()?.inspectNode(method).scopes ?? [];
    return [...listIdentifiers(Function.prototype.toString.call(method))].flatMap((name) => {
      const scope = scopes.find(({ object }) => Object.hasOwn(object, name));
      const value = scope && Object.getOwnPropertyDescriptor(scope.object, name)!.value;
      return scope ? { value, isOuter: OUTER_SCOPE.test(scope.description) } : [];
    });
  }

  #getInspector(): Inspector | undefined {
    return (this.#inspector ??= this.connectInspector());
  }

  #disconnectInspector(): void {
    this.#inspector?.disconnect();
    this.#inspector = undefined;
  }
}
