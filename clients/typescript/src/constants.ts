// A state may refer to objects that exist outside it: the parts of `initialState`, and module-level
// values that `evolve` puts in. A copy of `const CANCELED = {}` would fail `state.status === CANCELED`,
// and sharing `initialState.lines` would let `state.lines.push(line)` change the state of every item.
// Only their use tells the two apart. So each such object is shared until a task changes it. The change
// is then undone, the object becomes a template of which each state gets a copy, and the task runs again.

import { findFrozenTargets } from "./frozen.js";
import { checkCopyable, getKind, haveSameElements, isNode } from "./graph.js";
import type { VisitShared } from "./pair.js";
import { Snapshot, takeSnapshots } from "./snapshot.js";

/** More objects of one shape and depth, such as seats, become templates together. Each new template costs a refold. */
const MAX_SMALL_FAMILY_COUNT = 32;
/** Bounds the watched objects beyond those of the initial states, since every task compares them. */
const MAX_DISCOVERED_COUNT = 1024;
/** Up to this many watched objects and values are also compared after each event of a small state. */
const MAX_SMALL_SIZE = 256;

/** Ends a task early, so that no further event is folded into a changed constant. */
export class ConstantChange extends Error {}

interface Constant {
  /** Absent unless it is part of an initial state. It is equal in all processes with the same code. */
  readonly index?: number;
  snapshot: Snapshot;
  readonly parents: Constant[];
  /** The constants of the same shape and depth that were added with it. */
  readonly family: { members: Constant[]; isLarge: boolean; hasTemplate: boolean };
  /** Set once it, or an object that it reaches, has been changed. */
  isTemplate: boolean;
}

/** The objects that the states of one decider share with the application. */
export class Constants {
  /** Set once a template has been changed again, or irreversibly. `evolve` may have assigned it, as in `state.seats = LAYOUT`. */
  hasChangedTemplate = false;
  /** The frozen constants that `evolve` has tried to write since undoChanges. */
  readonly #frozenTargets = new Set<object>();
  /** The constants that were changed and then frozen. */
  readonly #unrestoredNodes = new Set<object>();
  readonly #constants = new Map<unknown, Constant>();
  readonly #initialNodes: object[] = [];
  #watched: Constant[] = [];
  #discovered: Constant[] = [];
  /** The watched constants that are no templates: those in families that have one, and the first small ones. */
  #siblings: Constant[] = [];
  #watchedSize = 0;
  #templateCount = 0;
  #discoveredCount = 0;

  constructor(initialStates: readonly unknown[]) {
    for (const state of initialStates) this.#addNodes(state, true);
    this.#selectSiblings();
  }

  /** Reports whether checkSmallConstants compares all watched objects. */
  get isSmall(): boolean {
    return this.#watchedSize <= MAX_SMALL_SIZE;
  }

  get templateCount(): number {
    return this.#templateCount;
  }

  /** Watches an object that `evolve` has put into a state. */
  watchNode(node: object): void {
    if (this.#unrestoredNodes.has(node))
      throw new TypeError("a state contains a module-level object that was changed and frozen; expected a copy of it");
    if (this.#discoveredCount < MAX_DISCOVERED_COUNT) this.#addNodes(node, false);
  }

  /** Reports whether `node` is a constant that states have as it is. */
  isShared(node: object): boolean {
    return this.#constants.get(node)?.isTemplate === false;
  }

  /** Must precede each task, since the application may change the objects that `evolve` has put into states. */
  acceptChanges(): void {
    for (const constant of this.#discovered)
      if (constant.snapshot.hasChanged()) constant.snapshot = new Snapshot(constant.snapshot.node);
  }

  /** Keeps a change that `decide` has made by name to a discovered object, unless that had changed before `previous`. */
  acceptChange(previous: Snapshot): void {
    const constant = this.#constants.get(previous.node);
    if (constant && constant.index === undefined && haveSameElements(constant.snapshot.contents, previous.contents))
      constant.snapshot = new Snapshot(previous.node);
  }

  /** Throws ConstantChange if a constant has changed, unless they are too large to compare after each event. */
  checkSmallConstants(): void {
    this.checkSiblings();
    if (this.#watchedSize <= MAX_SMALL_SIZE && this.#watched.some(({ snapshot }) => snapshot.hasChanged()))
      throw new ConstantChange();
  }

  /** Throws ConstantChange if a sibling of a template has changed. A later event of the task could reverse that. */
  checkSiblings(): void {
    if (this.#siblings.some(({ snapshot }) => snapshot.hasChanged())) throw new ConstantChange();
  }

  /** Returns the index of `node` if it is a shared part of an initial state. */
  findIndex(node: object): number | undefined {
    const constant = this.#constants.get(node);
    return constant?.isTemplate ? undefined : constant?.index;
  }

  /** Returns what a state has for the constant at `index`. `copies` has that state's copies of templates. */
  getValue(index: number, copies: Map<unknown, object>, visitShared?: VisitShared): unknown {
    return this.copyTemplates(this.#initialNodes[index], copies, visitShared);
  }

  /** Returns `value`, or a copy if it is a template. */
  copyTemplates(value: unknown, copies?: Map<unknown, object>, visitShared?: VisitShared): unknown {
    if (!isNode(value)) return value;
    if (!this.#isTemplate(value)) return (visitShared?.(value), value);
    if (!(copies ??= new Map()).has(value)) {
      const { kind, contents } = this.#constants.get(value)!.snapshot;
      copies.set(value, kind.createEmpty(contents.length));
      const copied = contents.map((child) => this.copyTemplates(child, copies, visitShared));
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

  /** Must follow the exception `cause` of `evolve` on `getState()`. Finds the frozen constants of which it needs copies. */
  recordFrozenTargets(getState: () => unknown, evolve: (state: unknown) => unknown, cause: unknown): void {
    const frozen = this.#watched.filter(({ snapshot, isTemplate }) => !isTemplate && snapshot.hasLostExtensibility());
    // A changed constant invalidates the fold anyway, and a further call could reverse the change.
    if (frozen.length === 0 || this.#watched.some(({ snapshot }) => snapshot.hasChanged())) return;
    const state = getState();
    // The write may depend on the identity of another constant, so the first repetition copies only the siblings of templates.
    for (const isCopied of [({ family }: Constant) => family.hasTemplate, () => true]) {
      if (!frozen.some(isCopied)) continue;
      const snapshots = takeSnapshots(state, (node) => {
        const constant = this.#constants.get(node);
        if (!constant) return new Snapshot(node);
        return isCopied(constant) ? constant.snapshot : undefined;
      });
      const targets = [...findFrozenTargets(state, snapshots, evolve, cause)].filter((node) => this.isShared(node));
      for (const node of targets) this.#frozenTargets.add(node);
      if (targets.length > 0) return;
    }
  }

  /**
   * Restores the changed constants. "repeatable" means that states get copies of some of them from now on.
   * Otherwise a function has reached a template without a state, and would change it again.
   */
  undoChanges(): "none" | "repeatable" | "impure" {
    const templates = new Set(this.#watched.filter(({ snapshot }) => snapshot.hasChanged()));
    for (const node of this.#frozenTargets) templates.add(this.#constants.get(node)!);
    this.#frozenTargets.clear();
    if (templates.size === 0) return "none";
    const previousCount = this.#templateCount;
    // A frozen object cannot be restored. States get copies of its snapshot.
    const unrestored = new Set([...templates].filter(({ snapshot }) => !snapshot.restoreNode()));
    this.#watched = this.#watched.filter((constant) => !unrestored.has(constant));
    // `evolve` takes a discovered one by name, and no further change would reveal that.
    this.hasChangedTemplate ||= this.#discovered.some((constant) => unrestored.has(constant));
    this.#discovered = this.#discovered.filter((constant) => !unrestored.has(constant));
    for (const { snapshot } of unrestored) this.#unrestoredNodes.add(snapshot.node);
    for (const template of templates) {
      if (!template.isTemplate) this.#templateCount++;
      template.isTemplate = true;
      const { parents, family } = template;
      for (const parent of parents) templates.add(parent);
      family.hasTemplate = true;
      if (family.isLarge) for (const member of family.members.splice(0)) templates.add(member);
    }
    this.#watched = this.#watched.filter(
      ({ isTemplate, family, index }) => !isTemplate || !family.isLarge || index === undefined,
    );
    this.#selectSiblings();
    return this.#templateCount > previousCount ? "repeatable" : "impure";
  }

  #selectSiblings(): void {
    let remainingSize = MAX_SMALL_SIZE;
    this.#siblings = this.#watched.filter(({ isTemplate, family, parents, snapshot: { contents } }) => {
      if (isTemplate || family.hasTemplate) return !isTemplate;
      if (family.isLarge || contents.length >= remainingSize) return false;
      if (parents.some(({ snapshot }) => snapshot.contents.length > MAX_SMALL_SIZE)) return false;
      remainingSize -= 1 + contents.length;
      return true;
    });
  }

  #isTemplate(value: unknown): boolean {
    return isNode(value) && this.#constants.get(value)?.isTemplate === true;
  }

  #addNodes(root: unknown, isInitial: boolean): void {
    const snapshots = takeSnapshots(root, (node) => (this.#constants.has(node) ? undefined : new Snapshot(node)));
    if (!isInitial && (this.#discoveredCount += snapshots.size) > MAX_DISCOVERED_COUNT) return;
    const buffers = new Set<ArrayBufferLike>();
    for (const { node, kind } of snapshots.values()) checkCopyable(node, kind, buffers);
    const families = new Map<string, Constant["family"]>();
    const depths = new Map<unknown, number>([[root, 0]]);
    for (const [node, snapshot] of snapshots) {
      const depth = depths.get(node)!;
      for (const child of snapshot.contents) if (isNode(child) && !depths.has(child)) depths.set(child, depth + 1);
      const shape = `${depth} ${node.constructor?.name} ${Symbol.iterator in node ? "" : Object.keys(node)}`;
      if (!families.has(shape)) families.set(shape, { members: [], isLarge: false, hasTemplate: false });
      const family = families.get(shape)!;
      const index = isInitial ? this.#initialNodes.push(node) - 1 : undefined;
      const constant = { index, snapshot, parents: [], family, isTemplate: false };
      this.#constants.set(node, constant);
      if (!snapshot.canChange) continue;
      if (!isInitial) this.#discovered.push(constant);
      this.#watched.push(constant);
      this.#watchedSize += 1 + snapshot.contents.length;
      family.isLarge = family.members.push(constant) > MAX_SMALL_FAMILY_COUNT;
    }
    for (const [node, { contents }] of snapshots)
      for (const child of contents)
        if (isNode(child)) this.#constants.get(child)!.parents.push(this.#constants.get(node)!);
  }
}
