// Uniform access to the objects of a state, for the code that encodes, compares and restores them.

/** Describes one class of objects. Their contents are a flat list, with keys and values alternating if they have keys. */
export interface Kind<Node extends object = any> {
  createEmpty(contentCount: number): Node;
  readContents(node: Node): unknown[];
  writeContents(node: Node, contents: any[]): void;
}

function readProperties(node: any): unknown[] {
  const contents: unknown[] = [];
  for (const key of Reflect.ownKeys(node)) contents.push(key, Object.getOwnPropertyDescriptor(node, key)!.value);
  return contents;
}

/** Keeps the attributes of the properties that stay, and so also getters. */
function writeProperties(node: any, contents: any[]): void {
  const keys = Reflect.ownKeys(node);
  const keptCount = keys.findIndex((key, index) => key !== contents[2 * index]);
  if (keptCount >= 0) for (const key of keys.slice(keptCount)) Reflect.deleteProperty(node, key);
  for (let index = 0; index < contents.length; index += 2) {
    const [key, value] = [contents[index], contents[index + 1]];
    const existing = Object.getOwnPropertyDescriptor(node, key);
    if (existing ? !Object.is(existing.value, value) : key !== "__proto__") node[key] = value;
    else if (!existing)
      Object.defineProperty(node, key, { value, writable: true, enumerable: true, configurable: true });
  }
}

function defineRecordKind(createEmpty: () => object): Kind {
  return { createEmpty, readContents: readProperties, writeContents: writeProperties };
}

const DENSE_ARRAY: Kind<unknown[]> = {
  createEmpty: () => [],
  readContents: (array) => array.slice(),
  writeContents(array, contents) {
    array.length = 0;
    for (const element of contents) array.push(element);
  },
};

/** An array with holes or named properties. */
const SPARSE_ARRAY = defineRecordKind(() => []);

const MAP: Kind<Map<unknown, unknown>> = {
  createEmpty: () => new Map(),
  readContents(map) {
    const contents: unknown[] = [];
    map.forEach((value, key) => contents.push(key, value));
    return contents;
  },
  writeContents(map, contents) {
    map.clear();
    for (let index = 0; index < contents.length; index += 2) map.set(contents[index], contents[index + 1]);
  },
};

const SET: Kind<Set<unknown>> = {
  createEmpty: () => new Set(),
  readContents: (set) => [...set],
  writeContents(set, contents) {
    set.clear();
    for (const element of contents) set.add(element);
  },
};

const DATE: Kind<Date> = {
  createEmpty: () => new Date(0),
  readContents: (date) => [date.getTime()],
  writeContents: (date, [time]) => void date.setTime(time),
};

const TYPED_ARRAY_CLASSES: (new (length: number) => any)[] = [
  ...[Uint8Array, Uint8ClampedArray, Uint16Array, Uint32Array, BigUint64Array],
  ...[Int8Array, Int16Array, Int32Array, BigInt64Array, Float32Array, Float64Array],
];

const KINDS_BY_PROTOTYPE = new Map<object | null, Kind>([
  [Object.prototype, defineRecordKind(() => ({}))],
  [null, defineRecordKind(() => Object.create(null))],
  [Array.prototype, DENSE_ARRAY],
  [Map.prototype, MAP],
  [Set.prototype, SET],
  [Date.prototype, DATE],
  ...TYPED_ARRAY_CLASSES.map((TypedArray): [object, Kind] => [
    TypedArray.prototype,
    {
      createEmpty: (length) => new TypedArray(length),
      readContents: (array) => Array.from(array),
      writeContents: (array, contents) => array.set(contents),
    },
  ]),
]);

/** The kinds whose objects can be copied. */
export const KINDS: readonly Kind[] = [...KINDS_BY_PROTOTYPE.values(), SPARSE_ARRAY];

/** A function, or an instance of another class. It may have contents that cannot be read, such as private fields. */
const OPAQUE = defineRecordKind(() => {
  throw new TypeError("an instance of a class cannot be copied");
});

/** Reports whether `value` has an identity and properties. */
export function isNode(value: unknown): value is object {
  return (typeof value === "object" && value !== null) || typeof value === "function";
}

export function getKind(node: object): Kind {
  const kind = KINDS_BY_PROTOTYPE.get(Object.getPrototypeOf(node)) ?? OPAQUE;
  if (kind !== DENSE_ARRAY) return kind;
  const keys = Reflect.ownKeys(node);
  return keys.length === (node as unknown[]).length + 1 && keys.at(-1) === "length" ? kind : SPARSE_ARRAY;
}

/** Throws if a copy of the contents of `node` would lose something. `buffers` has those of the state's other objects. */
export function checkCopyable(node: object, kind: Kind, buffers: Set<ArrayBufferLike>): void {
  const isAliased = ArrayBuffer.isView(node) && buffers.size === buffers.add(node.buffer).size;
  const part = isAliased ? "two views of one buffer" : findUncopyablePart(node, kind);
  if (part)
    throw new TypeError(`a state contains ${part}; expected plain data, Map, Set, Date, bigint or typed arrays`);
}

function findUncopyablePart(node: object, kind: Kind): string | undefined {
  if (kind === OPAQUE) return typeof node === "function" ? "a function" : `an instance of ${node.constructor?.name}`;
  if (ArrayBuffer.isView(node) || kind === DENSE_ARRAY) return undefined;
  for (const key of Reflect.ownKeys(node)) {
    const { enumerable, get, set } = Object.getOwnPropertyDescriptor(node, key)!;
    if (kind.readContents !== readProperties) return `a ${node.constructor.name} with the property "${String(key)}"`;
    if (get || set) return `the accessor "${String(key)}"`;
    if (!enumerable && !(kind === SPARSE_ARRAY && key === "length"))
      return `the non-enumerable property "${String(key)}"`;
  }
  return undefined;
}

/** The contents of one object at one moment. */
export class Snapshot {
  readonly kind: Kind;
  readonly contents: unknown[];

  constructor(readonly node: object) {
    this.kind = getKind(node);
    this.contents = this.kind.readContents(node);
  }

  hasChanged(): boolean {
    const current = this.kind.readContents(this.node);
    const { contents } = this;
    return current.length !== contents.length || current.some((value, index) => !Object.is(value, contents[index]));
  }

  restoreNode(): void {
    if (this.hasChanged()) this.kind.writeContents(this.node, this.contents);
  }
}

/** Returns a snapshot of each object that `root` reaches without passing an excluded one, in breadth-first order. */
export function takeSnapshots(root: unknown, isExcluded = (_node: object) => false): Map<object, Snapshot> {
  const snapshots = new Map<object, Snapshot>();
  const visitValue = (value: unknown) => {
    if (isNode(value) && !snapshots.has(value) && !isExcluded(value)) snapshots.set(value, new Snapshot(value));
  };
  visitValue(root);
  for (const { contents } of snapshots.values()) contents.forEach(visitValue);
  return snapshots;
}
