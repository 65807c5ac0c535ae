// A state may refer to objects that exist outside it: the parts of `initialState`, and module-level
// values that `evolve` puts in. A copy of `const CANCELED = {}` would fail `state.status === CANCELED`,
// and sharing `initialState.lines` would let `state.lines.push(line)` change the state of every item.
// Only their use tells the two apart. So each such object is shared until a function changes it.
// That change is then moved to a copy and undone, and every later state gets a copy of its own.

import { checkCopyable, isNode, Snapshot, takeSnapshots } from "./graph.js";

/** With more objects of one shape, such as seats, a change to one makes all of them templates. */
const MAX_SINGLE_COUNT = 32;
/** A template with more contents is no longer compared, which would cost more than a decision. */
const MAX_WATCHED_TEMPLATE_SIZE = 64;

interface Constant {
  readonly index: number;
  /** Absent for a symbol. */
  readonly snapshot?: Snapshot;
  readonly parents: Constant[];
  /** The constants of the same shape and depth that were added with it. */
  readonly family: Constant[];
  /** Set once it, or an object that it reaches, has been changed. States then get copies of it. */
  isTemplate: boolean;
}

/** The values that the states of one fold share with the application. */
export class Constants {
  readonly #values: unknown[] = [];
  readonly #constants = new Map<unknown, Constant>();
  #watched: Snapshot[] = [];
  /** The constants of `initialState` come first. They have equal indexes in all processes with the same code. */
  readonly initialCount: number;
  #templateCount = 0;

  constructor(private readonly initialState: unknown) {
    this.addValue(initialState);
    this.initialCount = this.#values.length;
  }

  /** Makes `root`, and everything that it reaches, a constant. */
  addValue(root: unknown): void {
    if (typeof root === "symbol" && !this.#constants.has(root)) this.#addConstant(root, []);
    const snapshots = takeSnapshots(root, (node) => this.#constants.has(node));
    const buffers = new Set<ArrayBufferLike>();
    for (const { node, kind } of snapshots.values()) checkCopyable(node, kind, buffers);
    const families = new Map<string, Constant[]>();
    const depths = new Map<unknown, number>([[root, 0]]);
    for (const [node, snapshot] of snapshots) {
      const depth = depths.get(node)!;
      for (const child of snapshot.contents) if (isNode(child) && !depths.has(child)) depths.set(child, depth + 1);
      const shape = `${depth} ${node.constructor?.name} ${Symbol.iterator in node ? "" : Object.keys(node)}`;
      if (!families.has(shape)) families.set(shape, []);
      this.#addConstant(node, families.get(shape)!, snapshot);
      if (canChange(node)) this.#watched.push(snapshot);
    }
    for (const [node, { contents }] of snapshots) {
      for (const child of contents) {
        if (typeof child === "symbol") this.addValue(child);
        else if (isNode(child)) this.#constants.get(child)!.parents.push(this.#constants.get(node)!);
      }
    }
  }

  /** Returns the index of `value` if states share it. */
  findIndex(value: unknown): number | undefined {
    const constant = this.#constants.get(value);
    return constant?.isTemplate === false ? constant.index : undefined;
  }

  /** Returns what a state has for the constant at `index`. `copies` has that state's copies of templates. */
  getValue(index: number, copies: Map<unknown, object>): unknown {
    return this.#copyTemplates(this.#values[index], copies);
  }

  createInitialState(): unknown {
    return isNode(this.initialState) ? this.getValue(0, new Map()) : this.initialState;
  }

  /** Returns `state` after `events`. No constant has changed afterwards, also if `evolve` throws. */
  foldEvents<Event>(state: unknown, events: readonly Event[], evolve: (state: any, event: Event) => unknown): unknown {
    // A check after each event is needed only for a fold that returns to its initial state.
    const checkInterval = Math.ceil(this.#watched.length / MAX_SINGLE_COUNT);
    try {
      events.forEach((event, index) => {
        state = evolve(state, event);
        if ((events.length - 1 - index) % checkInterval === 0) state = this.#moveChanges(state);
      });
      return state;
    } catch (error) {
      Constants.undoChanges([this]);
      throw error;
    }
  }

  /** Restores the changed constants, and reports whether states have shared any of them. */
  static undoChanges(all: readonly Constants[]): boolean {
    const countTemplates = () => all.reduce((sum, constants) => sum + constants.#templateCount, 0);
    const templateCount = countTemplates();
    // Several folds may have the same constant, so all of them must see the change.
    for (const snapshot of all.flatMap((constants) => constants.#findChanges())) snapshot.restoreNode();
    return countTemplates() > templateCount;
  }

  #addConstant(value: unknown, family: Constant[], snapshot?: Snapshot): void {
    const constant = { index: this.#values.push(value) - 1, snapshot, parents: [], family, isTemplate: false };
    this.#constants.set(value, constant);
    family.push(constant);
  }

  /** Returns the snapshots of the changed constants, which become templates. */
  #findChanges(): Snapshot[] {
    const changed = this.#watched.filter((snapshot) => snapshot.hasChanged());
    if (changed.length === 0) return changed;
    const templates = new Set(changed.map(({ node }) => this.#constants.get(node)!));
    for (const template of templates) {
      if (!template.isTemplate) this.#templateCount++;
      template.isTemplate = true;
      for (const parent of template.parents) templates.add(parent);
      if (template.family.length > MAX_SINGLE_COUNT)
        for (const other of template.family.splice(0)) templates.add(other);
    }
    const isLarge = templates.size > MAX_SINGLE_COUNT;
    this.#watched = this.#watched.filter(
      ({ node, contents }) =>
        !templates.has(this.#constants.get(node)!) || (!isLarge && contents.length <= MAX_WATCHED_TEMPLATE_SIZE),
    );
    return changed;
  }

  /** Returns `state` with copies in the place of the constants that `evolve` has changed, and restores those. */
  #moveChanges(state: unknown): unknown {
    const changed = this.#findChanges();
    if (changed.length === 0) return state;
    const snapshots = takeSnapshots(state, (node) => this.findIndex(node) !== undefined);
    for (const snapshot of changed) snapshot.restoreNode();
    const copies = new Map<unknown, object>();
    for (const [node, snapshot] of snapshots) if (this.#constants.has(node)) copies.set(node, createCopy(snapshot));
    for (const [node, { kind, contents }] of snapshots) {
      if (!copies.has(node) && !contents.some((value) => copies.has(value))) continue;
      const replaced = contents.map((value) => copies.get(value) ?? value);
      kind.writeContents(copies.get(node) ?? node, replaced);
    }
    return copies.get(state) ?? state;
  }

  #copyTemplates(value: unknown, copies: Map<unknown, object>): unknown {
    const constant = isNode(value) ? this.#constants.get(value) : undefined;
    if (!constant?.isTemplate) return value;
    if (!copies.has(value)) {
      const snapshot = constant.snapshot!;
      copies.set(value, createCopy(snapshot));
      const contents = snapshot.contents.map((child) => this.#copyTemplates(child, copies));
      snapshot.kind.writeContents(copies.get(value), contents);
    }
    return copies.get(value);
  }
}

/** Object.freeze does not protect the contents of a Map, Set or Date. */
function canChange(node: object): boolean {
  return !Object.isFrozen(node) || node instanceof Map || node instanceof Set || node instanceof Date;
}

function createCopy({ node, kind, contents }: Snapshot): object {
  checkCopyable(node, kind, new Set());
  return kind.createEmpty(contents.length);
}
