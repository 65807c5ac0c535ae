// Uniform access to the objects of a state, for the code that encodes, compares and restores them.

/** Describes one class of objects. Their contents are a flat list, with keys and values alternating if they have keys. */
export interface Kind<Node extends object = any> {
  createEmpty(contentCount: number): Node;
  readContents(node: Node): unknown[];
  writeContents(node: Node, contents: any[]): void;
  /** Compares the result of readContents with `contents`, without building it. */
  hasContents?(node: Node, contents: any[]): boolean;
}

/** Its objects have only enumerable data properties with string keys, or else checkCopyable refuses them. */
function defineRecordKind(createEmpty: () => object): Kind {
  return {
    createEmpty,
    readContents(node) {
      const contents: unknown[] = [];
      for (const key in node) contents.push(key, node[key]);
      if (Array.isArray(node)) contents.push("length", node.length);
      return contents;
    },
    writeContents(node, contents) {
      for (const key in node) delete node[key];
      for (let index = 0; index < contents.length; index += 2) setProperty(node, contents[index], contents[index + 1]);
    },
    hasContents(node, contents) {
      let index = 0;
      for (const key in node) if (key !== contents[index++] || !Object.is(node[key], contents[index++])) return false;
      return Array.isArray(node)
        ? index + 2 === contents.length && node.length === contents[index + 1]
        : index === contents.length;
    },
  };
}

function setProperty(node: any, key: PropertyKey, value: unknown): void {
  if (key !== "__proto__") node[key] = value;
  else Object.defineProperty(node, key, { value, writable: true, enumerable: true, configurable: true });
}

export function haveSameElements(values: ArrayLike<unknown>, others: ArrayLike<unknown>): boolean {
  if (values.length !== others.length) return false;
  for (let index = 0; index < values.length; index++) if (!Object.is(values[index], others[index])) return false;
  return true;
}

const DENSE_ARRAY: Kind<unknown[]> = {
  createEmpty: () => [],
  readContents: (array) => array.slice(),
  writeContents(array, contents) {
    array.length = 0;
    for (const element of contents) array.push(element);
  },
  hasContents: haveSameElements,
};

/** An array with holes or named properties. */
const SPARSE_ARRAY = defineRecordKind(() => []);

const MAP: Kind<Map<unknown, unknown>> = {
  createEmpty: () => new Map(),
  readContents(map) {
    const contents = new Array(2 * map.size);
    let index = 0;
    map.forEach((value, key) => ((contents[index++] = key), (contents[index++] = value)));
    return contents;
  },
  writeContents(map, contents) {
    map.clear();
    for (let index = 0; index < contents.length; index += 2) map.set(contents[index], contents[index + 1]);
  },
  hasContents(map, contents) {
    let index = 0;
    let isEqual = 2 * map.size === contents.length;
    if (isEqual)
      map.forEach(
        (value, key) => (isEqual &&= Object.is(key, contents[index++]) && Object.is(value, contents[index++])),
      );
    return isEqual;
  },
};

const SET: Kind<Set<unknown>> = {
  createEmpty: () => new Set(),
  readContents: (set) => [...set],
  writeContents(set, contents) {
    set.clear();
    for (const element of contents) set.add(element);
  },
  hasContents(set, contents) {
    if (set.size !== contents.length) return false;
    let index = 0;
    for (const element of set) if (!Object.is(element, contents[index++])) return false;
    return true;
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
      hasContents: haveSameElements,
    },
  ]),
]);

/** The kinds whose objects can be copied. */
export const KINDS: readonly Kind[] = [...KINDS_BY_PROTOTYPE.values(), SPARSE_ARRAY];

/** Any object, as its own properties without calling a getter. It may have more contents, such as private fields. */
export const OPAQUE: Kind = {
  createEmpty() {
    throw new TypeError("an instance of a class cannot be copied");
  },
  readContents: (node) =>
    Reflect.ownKeys(node).flatMap((key) => [key, Object.getOwnPropertyDescriptor(node, key)!.value]),
  writeContents(node, contents) {
    const keys = Reflect.ownKeys(node);
    const keptCount = keys.findIndex((key, index) => key !== contents[2 * index]);
    if (keptCount >= 0) for (const key of keys.slice(keptCount)) Reflect.deleteProperty(node, key);
    for (let index = 0; index < contents.length; index += 2) {
      const existing = Object.getOwnPropertyDescriptor(node, contents[index]);
      if (!existing || !Object.is(existing.value, contents[index + 1]))
        setProperty(node, contents[index], contents[index + 1]);
    }
  },
};

/** Reports whether `value` has an identity and properties. */
export function isNode(value: unknown): value is object {
  return (typeof value === "object" && value !== null) || typeof value === "function";
}

export function getKind(node: object): Kind {
  const prototype = Object.getPrototypeOf(node);
  const kind = KINDS_BY_PROTOTYPE.get(prototype) ?? OPAQUE;
  if (prototype === Object.prototype || prototype === null) return findSpecialProperty(node) ? OPAQUE : kind;
  if (kind !== DENSE_ARRAY) return kind;
  // Unlike Object.keys, these need no string per element. Both skip holes.
  const array = node as unknown[];
  const isDense =
    Object.values(array).length === array.length && array.reduce((count: number) => count + 1, 0) === array.length;
  return isDense ? kind : SPARSE_ARRAY;
}

function findSpecialProperty(node: object): string | undefined {
  for (const key of Object.getOwnPropertyNames(node)) {
    const { enumerable, get, set } = Object.getOwnPropertyDescriptor(node, key)!;
    if (get || set) return `the accessor "${key}"`;
    if (!enumerable) return `the non-enumerable property "${key}"`;
  }
  return Object.getOwnPropertySymbols(node).length > 0 ? "a symbol as a key" : undefined;
}

/** Throws if a copy of the contents of `node` would lose something. `buffers` has those of the state's other objects. */
export function checkCopyable(node: object, kind: Kind, buffers: Set<ArrayBufferLike>): void {
  const part = findUncopyablePart(node, kind, buffers);
  if (part)
    throw new TypeError(`a state contains ${part}; expected plain data, Map, Set, Date, bigint or typed arrays`);
}

function findUncopyablePart(node: object, kind: Kind, buffers: Set<ArrayBufferLike>): string | false | undefined {
  if (typeof node === "function") return "a function";
  if (kind === OPAQUE)
    return KINDS_BY_PROTOTYPE.has(Object.getPrototypeOf(node))
      ? findSpecialProperty(node)
      : `an instance of ${node.constructor?.name}`;
  if (ArrayBuffer.isView(node)) return buffers.size === buffers.add(node.buffer).size && "two views of one buffer";
  const key = (kind === MAP || kind === SET || kind === DATE) && Object.keys(node)[0];
  return key && `a ${node.constructor.name} with the property "${key}"`;
}

/** Returns the kind of an array or plain object as JSON sees it: with the values of its getters. */
export function getJSONKind(node: object): Kind {
  const kind = getKind(node);
  return kind === OPAQUE ? (KINDS_BY_PROTOTYPE.get(Object.getPrototypeOf(node)) ?? kind) : kind;
}
