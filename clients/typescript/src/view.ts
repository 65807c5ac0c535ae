// `decide` may change its states, but a copy of a resident state would cost its size. So `decide` first gets
// a read-only view, which costs only what it reads. If it needs more than a view can do, it runs again on a copy.

import { isNode } from "./graph.js";
import { haveSameClass, type VisitShared } from "./pair.js";

/** Methods of collections that change nothing. They run on the collection itself, which is far faster than on a proxy. */
const LOOKUP_METHODS = new Set<PropertyKey>(["get", "has", "at", "includes", "indexOf", "lastIndexOf"]);
const ITERATOR_METHODS = new Set<PropertyKey>(["keys", "values", "entries", Symbol.iterator]);
const CALLBACK_METHODS = new Set<PropertyKey>(["forEach", "map", "some", "every", "findIndex", "findLastIndex"]);

/** The views of one call of `decide`. Each object has one, so that shared references stay equal. */
export class Views {
  /** Stays set if `decide` catches the exception. */
  #hasCopyRequest = false;
  readonly #views = new Map<object, object>();
  readonly #handlers = new Map<unknown, ViewHandler>();

  /** A view of a Date is a copy, since its methods refuse a proxy. */
  readonly #dates: [view: Date, time: number][] = [];

  constructor(private readonly visitShared: VisitShared) {}

  /** Reports whether `decide` has tried to write, or to do something else that needs a real object. */
  get needsCopy(): boolean {
    return this.#hasCopyRequest || this.#dates.some(([view, time]) => !Object.is(view.getTime(), time));
  }

  /** `twin` is the counterpart of `value` in a StatePair. */
  getView(value: unknown, twin: unknown): unknown {
    if (!isNode(value)) return value;
    if (value === twin) return (this.visitShared(value), value);
    if (this.#views.has(value)) return this.#views.get(value);
    if (typeof value === "function" || !haveSameClass(value, twin)) this.requestCopy();
    const handler = new ViewHandler(this, value, twin);
    const view = value instanceof Date ? new Date(value) : new Proxy(value, handler);
    if (value instanceof Date) this.#dates.push([view as Date, value.getTime()]);
    this.#views.set(value, view);
    this.#handlers.set(view, handler);
    return view;
  }

  /** Is the inverse of getView. */
  unwrapView(view: unknown, side: "node" | "twin"): unknown {
    return isNode(view) ? (this.#handlers.get(view)?.[side] ?? view) : view;
  }

  requestCopy(): never {
    this.#hasCopyRequest = true;
    throw new TypeError("the state is read-only");
  }
}

class ViewHandler implements ProxyHandler<object> {
  constructor(
    private readonly views: Views,
    readonly node: any,
    readonly twin: any,
  ) {}

  get(node: any, key: PropertyKey, view: object): unknown {
    // Libraries read these before they ask for internal slots, which a proxy lacks.
    if (key === Symbol.toStringTag || (key === "buffer" && ArrayBuffer.isView(node))) this.views.requestCopy();
    const value = node[key];
    if (!isNode(value)) return value;
    const isMethod = typeof value === "function" && Symbol.iterator in node;
    return isMethod ? this.#wrapMethod(key, value, view) : this.#getPropertyView(key, value);
  }

  /** A proxy must return the real value of a frozen property, or else the runtime throws without a trap. */
  #getPropertyView(key: PropertyKey, value: object): unknown {
    const view = this.views.getView(value, this.twin[key]);
    const descriptor = view === value ? undefined : Object.getOwnPropertyDescriptor(this.node, key);
    return descriptor && !descriptor.configurable && !descriptor.writable ? this.views.requestCopy() : view;
  }

  getOwnPropertyDescriptor(node: object, key: PropertyKey): PropertyDescriptor | undefined {
    const descriptor = Object.getOwnPropertyDescriptor(node, key);
    if (isNode(descriptor?.value)) descriptor.value = this.#getPropertyView(key, descriptor.value);
    return descriptor;
  }

  set(): never {
    this.views.requestCopy();
  }

  defineProperty(): never {
    this.views.requestCopy();
  }

  deleteProperty(): never {
    this.views.requestCopy();
  }

  preventExtensions(): never {
    this.views.requestCopy();
  }

  setPrototypeOf(): never {
    this.views.requestCopy();
  }

  #wrapMethod(key: PropertyKey, method: Function, view: object): unknown {
    const { views, node, twin } = this;
    if (LOOKUP_METHODS.has(key) || (ArrayBuffer.isView(node) && (key === "slice" || key === "subarray"))) {
      return (first: unknown, ...rest: unknown[]) => {
        const value = method.call(node, views.unwrapView(first, "node"), ...rest);
        return isNode(value)
          ? views.getView(value, method.call(twin, views.unwrapView(first, "twin"), ...rest))
          : value;
      };
    }
    if (ITERATOR_METHODS.has(key)) return () => this.#iterateViews(method);
    if (CALLBACK_METHODS.has(key)) {
      return (callback: Function, receiver: unknown) => {
        if ("length" in node)
          return method.call(node, (value: unknown, index: number) =>
            callback.call(receiver, views.getView(value, twin[index]), index, view),
          );
        for (const [name, value] of this.#iterateViews(node.entries)) callback.call(receiver, value, name, view);
      };
    }
    // The other methods of an array work through the proxy.
    return Array.isArray(node) || key === "constructor" ? method : () => views.requestCopy();
  }

  *#iterateViews(method: Function): Generator<any, void> {
    const { views, node } = this;
    const twins = method.call(this.twin);
    for (const value of method.call(node)) {
      const twin = twins.next().value;
      if (method !== node.entries) yield views.getView(value, twin);
      else yield [views.getView(value[0], twin?.[0]), views.getView(value[1], twin?.[1])];
    }
  }
}
