// A state may refer to objects that exist outside it: the parts of `initialState`, and module-level
// values that `evolve` puts in. A copy of `const CANCELED = {}` would fail `state.status === CANCELED`,
// and sharing `initialState.lines` would let `state.lines.push(line)` change the state of every item.
// Only their use tells the two apart. So each such object is shared until a task changes it. The change
// is then undone, the object becomes a template of which each state gets a copy, and the task runs again.

import { checkCopyable, getKind, isNode, takeSnapshots, type Snapshot } from "./graph.js";

/** Objects of one shape with more contents in total, such as seats, become templates together and are no longer watched. */
const MAX_SMALL_FAMILY_SIZE = 64;
/** Bounds the watched objects beyond those of the initial states, since every task compares them. */
const MAX_DISCOVERED_COUNT = 1024;

interface Constant {
  /** Absent unless it is part of an initial state. It is equal in all processes with the same code. */
  readonly index?: number;
  readonly snapshot: Snapshot;
  readonly parents: Constant[];
  /** The constants of the same shape and depth that were added with it. */
  readonly family: { members: Constant[]; size: number };
  /** Set once it, or an object that it reaches, has been changed. */
  isTemplate: boolean;
}

/** The objects that the states of one decider share with the application. */
export class Constants {
  readonly #constants = new Map<unknown, Constant>();
  readonly #initialNodes: object[] = [];
  #watched: Constant[] = [];
  #templateCount = 0;
  #discoveredCount = 0;

  constructor(initialStates: readonly unknown[]) {
    for (const state of initialStates) this.#addNodes(state, true);
  }

  get templateCount(): number {
    return this.#templateCount;
  }

  /** Watches an object that `evolve` has put into a state. */
  watchNode(node: object): void {
    if (this.#discoveredCount < MAX_DISCOVERED_COUNT) this.#addNodes(node, false);
  }

  /** Returns the index of `node` if it is a shared part of an initial state. */
  findIndex(node: object): number | undefined {
    const constant = this.#constants.get(node);
    return constant?.isTemplate ? undefined : constant?.index;
  }

  /** Returns what a state has for the constant at `index`. `copies` has that state's copies of templates. */
  getValue(index: number, copies: Map<unknown, object>): unknown {
    return this.copyTemplates(this.#initialNodes[index], copies);
  }

  /** Returns `value`, or a copy if it is a template. */
  copyTemplates(value: unknown, copies?: Map<unknown, object>): unknown {
    if (!this.#isTemplate(value)) return value;
    if (!(copies ??= new Map()).has(value)) {
      const { kind, contents } = this.#constants.get(value)!.snapshot;
      copies.set(value, kind.createEmpty(contents.length));
      const copied = contents.map((child) => this.copyTemplates(child, copies));
      kind.writeContents(copies.get(value), copied);
    }
    return copies.get(value);
  }

  /** Is copyTemplates for a new state, which may be `INITIAL` or `{ ...INITIAL }`. */
  detachState(state: unknown): unknown {
    if (this.#templateCount === 0 || !isNode(state) || this.#constants.has(state)) return this.copyTemplates(state);
    if (!Object.values(state).some((value) => this.#isTemplate(value))) return state;
    const [kind, copies] = [getKind(state), new Map()];
    const contents = kind.readContents(state).map((value) => this.copyTemplates(value, copies));
    kind.writeContents(state, contents);
    return state;
  }

  /**
   * Restores the changed constants. "repeatable" means that states get copies of some of them from now on.
   * Otherwise a function has reached a template without a state, and would change it again.
   */
  undoChanges(): "none" | "repeatable" | "impure" {
    const templates = new Set(this.#watched.filter(({ snapshot }) => snapshot.hasChanged()));
    if (templates.size === 0) return "none";
    const previousCount = this.#templateCount;
    for (const { snapshot } of templates) snapshot.restoreNode();
    for (const template of templates) {
      if (!template.isTemplate) this.#templateCount++;
      template.isTemplate = true;
      const { parents, family } = template;
      for (const parent of parents) templates.add(parent);
      if (family.size > MAX_SMALL_FAMILY_SIZE) for (const member of family.members.splice(0)) templates.add(member);
    }
    this.#watched = this.#watched.filter(
      ({ isTemplate, family }) => !isTemplate || family.size <= MAX_SMALL_FAMILY_SIZE,
    );
    return this.#templateCount > previousCount ? "repeatable" : "impure";
  }

  #isTemplate(value: unknown): boolean {
    return isNode(value) && this.#constants.get(value)?.isTemplate === true;
  }

  #addNodes(root: unknown, isInitial: boolean): void {
    const snapshots = takeSnapshots(root, (node) => this.#constants.has(node));
    if (!isInitial && (this.#discoveredCount += snapshots.size) > MAX_DISCOVERED_COUNT) return;
    const buffers = new Set<ArrayBufferLike>();
    for (const { node, kind } of snapshots.values()) checkCopyable(node, kind, buffers);
    const families = new Map<string, Constant["family"]>();
    const depths = new Map<unknown, number>([[root, 0]]);
    for (const [node, snapshot] of snapshots) {
      const depth = depths.get(node)!;
      for (const child of snapshot.contents) if (isNode(child) && !depths.has(child)) depths.set(child, depth + 1);
      const shape = `${depth} ${node.constructor?.name} ${Symbol.iterator in node ? "" : Object.keys(node)}`;
      if (!families.has(shape)) families.set(shape, { members: [], size: 0 });
      const family = families.get(shape)!;
      const index = isInitial ? this.#initialNodes.push(node) - 1 : undefined;
      const constant = { index, snapshot, parents: [], family, isTemplate: false };
      this.#constants.set(node, constant);
      if (!canChange(node)) continue;
      this.#watched.push(constant);
      family.members.push(constant);
      family.size += snapshot.contents.length + 1;
    }
    for (const [node, { contents }] of snapshots)
      for (const child of contents)
        if (isNode(child)) this.#constants.get(child)!.parents.push(this.#constants.get(node)!);
  }
}

/** Object.freeze does not protect the contents of a Map, Set or Date. */
function canChange(node: object): boolean {
  return !Object.isFrozen(node) || node instanceof Map || node instanceof Set || node instanceof Date;
}
