// A state may refer to objects that exist outside it: the parts of `initialState`, and module-level
// values that `evolve` puts in. A copy of `const CANCELED = {}` would fail `state.status === CANCELED`,
// and sharing `initialState.lines` would let `state.lines.push(line)` change the state of every item.
// Only their use tells the two apart. So each such object is shared until a task changes it. The change
// is then undone, the object becomes a template of which each state gets a copy, and the task runs again.

import { findFrozenTargets } from "./frozen.js";
import { checkCopyable, getKind, isNode } from "./graph.js";
import { captureOutcome } from "./isolation.js";
import { replaceNestedNodes, scanSmallState } from "./nested.js";
import type { VisitShared } from "./pair.js";
import { classifyChanges, type ChangeOrigins, type RepeatCall } from "./repetition.js";
import { copyNodes, findAncestors, listChanged, Snapshot, takeSnapshots, type Snapshots } from "./snapshot.js";

/** More objects of one shape and depth, such as seats, become templates together. Each new template costs a refold. */
const MAX_SMALL_FAMILY_COUNT = 32;
/** With this many objects beyond the initial states, no further one is watched. Each fold compares them, and a cache may supply ever new ones. */
const MAX_DISCOVERED_COUNT = 1024;
/** Up to this many watched objects and values, a comparison after each event is cheaper than a second fold of the events. */
const MAX_SMALL_SIZE = 256;
/** Each costs a copy of the state after any exception of `evolve`. */
const MAX_FROZEN_CANDIDATE_COUNT = 32;

export const IMPURE_FUNCTION_MESSAGE = "a function changes an object outside its state; expected a copy of it";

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
  /** Set once a scan has found this template itself, instead of a copy, within a field of a state. */
  isNested?: true;
  /** Set once checkChanges has found it frozen or sealed. */
  isFrozen?: true;
  /** Set if it reaches an object that listChanges omits. */
  reachesUnwatched?: true;
}

function isNewlyFrozen({ snapshot, isFrozen }: Constant): boolean {
  return !isFrozen && snapshot.hasLostExtensibility();
}

function getCopyGroup(constant: Constant): object {
  return constant.family.isLarge ? constant.family : constant;
}

/** Has the objects that rules have changed once by name. Several handles may share them. */
const keptChanges = new WeakMap<object, { snapshot: Snapshot; isAmbiguous: boolean }>();

/** The objects that the states of one decider share with the application. */
export class Constants {
  /** Set once a template has been changed again, or irreversibly. `evolve` may have assigned it, as in `state.seats = LAYOUT`. */
  hasChangedTemplate = false;
  /** The constants that the rules have written, or tried to write, since undoChanges. */
  readonly #writtenNodes = new Set<object>();
  /** The constants that were changed and then frozen. */
  readonly #unrestoredNodes = new Set<object>();
  /** The module-level objects that `evolve` has changed before they had snapshots. */
  readonly #corruptedNodes = new WeakSet<object>();
  readonly #constants = new Map<unknown, Constant>();
  readonly #initialNodes: object[] = [];
  /** The initial nodes that reach an object that can change, so each may become a template. */
  readonly #writableNodes: Set<object>;
  #watched: Constant[] = [];
  #discovered: Constant[] = [];
  /** Set once the rules have made changes that can be neither kept nor undone. */
  #hasAmbiguousChanges = false;
  #watchedSize = 0;
  #templateCount = 0;
  /** The nested templates, or their large families, that were written or copied. Small states get copies of them at any depth. */
  readonly #nestedGroups = new Set<object>();
  #discoveredCount = 0;

  constructor(initialStates: readonly unknown[]) {
    for (const state of initialStates) this.#addNodes(state, true);
    const snapshots = new Map(this.#initialNodes.map((node) => [node, this.#constants.get(node)!.snapshot]));
    const watchedNodes = this.#watched.map(({ snapshot }) => snapshot.node);
    this.#writableNodes = findAncestors(watchedNodes, snapshots);
  }

  /** Reports whether the watched objects can be compared after each event. */
  get isSmall(): boolean {
    return this.#watchedSize <= MAX_SMALL_SIZE;
  }

  get templateCount(): number {
    return this.#templateCount;
  }

  /**
   * Watches the module-level `nodes` that `evolve` has put into `state`, unless they cannot be copied.
   * `earlier` has the contents that objects had at that time, if later events have been applied.
   */
  watchNodes(state: unknown, nodes: object[], earlier?: Snapshots): void {
    if (nodes.some((node) => this.#corruptedNodes.has(node)))
      throw new TypeError(
        "a state contains an object that evolve has changed outside its state; copy it when taking it, and restart the process",
      );
    for (const node of nodes) {
      if (this.#unrestoredNodes.has(node))
        throw new TypeError(
          "a state contains a module-level object that was changed and frozen; expected a copy of it",
        );
      this.#watchCopyableNode(node, earlier);
    }
    if (!nodes.some((node) => this.#isTemplate(node) && !this.#constants.get(node)!.isNested)) return;
    const nested = [...this.takeOwnSnapshots(state).values()].flatMap(({ node, children }) =>
      node === state ? [] : children,
    );
    for (const template of this.#listTemplates(nested)) template.isNested = true;
  }

  /** Makes watchNodes refuse the changed `node`, unless undoChanges will restore it. */
  markCorrupted(node: object): void {
    if (!this.#constants.has(node)) this.#corruptedNodes.add(node);
  }

  #watchCopyableNode(node: object, earlier?: Snapshots): void {
    if (this.#discoveredCount < MAX_DISCOVERED_COUNT) captureOutcome(() => this.#addNodes(node, false, earlier));
  }

  /** Returns the snapshots of the objects of `state` that are no constants. It prefers those in `earlier`. */
  takeOwnSnapshots(state: unknown, earlier?: Snapshots): Snapshots {
    return takeSnapshots(state, (node) =>
      this.#constants.has(node) ? undefined : (earlier?.get(node) ?? new Snapshot(node)),
    );
  }

  /** Reports whether `node` is a constant that states have as it is. */
  isShared(node: object): boolean {
    return this.#constants.get(node)?.isTemplate === false;
  }

  /** Reports whether listChanges compares all that `node` reaches. */
  isDeeplyWatched(node: object): boolean {
    return this.isShared(node) && !this.#constants.get(node)!.reachesUnwatched;
  }

  /** Returns the contents that a shared constant had before the current call. */
  findSnapshot(node: object): Snapshot | undefined {
    return this.isShared(node) ? this.#constants.get(node)!.snapshot : undefined;
  }

  /** Returns the changed constants. States have copies of the templates, so undoChanges compares the large ones until one changes. */
  listChanges(): Constant[] {
    return this.#watched.filter(({ snapshot, isTemplate, family }) => {
      const isLargeTemplate = isTemplate && (family.isLarge || snapshot.contents.length > MAX_SMALL_SIZE);
      return (!isLargeTemplate || this.hasChangedTemplate) && snapshot.hasChanged();
    });
  }

  /** Must precede each task, since the application may change the objects that `evolve` has put into states. */
  acceptChanges(): void {
    for (const { snapshot } of this.#discovered) if (snapshot.hasChanged()) this.#acceptChange(snapshot);
    // Another handle, or Client.decide, may have changed an initial state. No call of this task would repeat that.
    for (const { snapshot } of this.listChanges()) {
      const kept = keptChanges.get(snapshot.node);
      this.#hasAmbiguousChanges ||= kept?.isAmbiguous === true;
      if (kept && !kept.snapshot.hasChanged()) this.#keepTable(snapshot, kept.isAmbiguous);
      else this.#writtenNodes.add(snapshot.node);
    }
  }

  /**
   * Must follow each fold of one state and each decision, before another state can see or reverse their changes.
   * Keeps a change that `repeatCall` does not repeat, and those to the discovered objects among `tables`.
   * Throws ConstantChange for a write through a state. Undoes any other change, and throws a TypeError.
   */
  checkChanges(repeatCall: RepeatCall, tables?: Set<object>): void {
    this.checkIntegrity();
    const changed = new Set<Snapshot>();
    for (const { snapshot, index, isTemplate } of this.listChanges()) {
      if (index === undefined && !isTemplate && tables?.has(snapshot.node)) this.#acceptChange(snapshot);
      else changed.add(snapshot);
    }
    const frozen = this.markFrozenConstants();
    if (changed.size === 0) return;
    const templates = listChanged(
      this.#watched
        .filter(({ snapshot, isTemplate }) => isTemplate && !changed.has(snapshot))
        .map(({ snapshot }) => snapshot),
    );
    const origins = classifyChanges([...changed], frozen, repeatCall);
    if (templates.length > 0) {
      // Any call of the task may have changed those, and either of their contents can prevent another change.
      const { unrepeated } = classifyChanges([...changed, ...templates], frozen, repeatCall);
      origins.unrepeated = origins.unrepeated.filter((snapshot) => unrepeated.includes(snapshot));
      origins.writtenThroughState = [...changed].filter((snapshot) => !origins.unrepeated.includes(snapshot));
      origins.isAmbiguous = true;
    }
    this.#resolveChanges(changed, origins);
    this.checkIntegrity();
  }

  #resolveChanges(changed: Set<Snapshot>, { writtenThroughState, unrepeated, isAmbiguous }: ChangeOrigins): void {
    for (const snapshot of unrepeated) {
      changed.delete(snapshot);
      this.#keepTable(snapshot, isAmbiguous);
      keptChanges.set(snapshot.node, { snapshot: new Snapshot(snapshot.node), isAmbiguous });
    }
    if (changed.size === 0) return;
    // A repetition cannot see a write to a copy that copyNestedTemplates has made.
    if (this.#nestedGroups.size > 0)
      writtenThroughState = writtenThroughState.concat([...changed].filter(({ node }) => this.#isTemplate(node)));
    const unrestored = [...changed].filter((snapshot) => !snapshot.restoreNode());
    for (const { node } of [...writtenThroughState, ...unrestored]) this.#writtenNodes.add(node);
    if (writtenThroughState.length > 0) return;
    // A template would not prevent the change, and would end the identity of its object.
    this.#hasAmbiguousChanges ||= unrestored.length > 0;
    this.checkIntegrity();
    throw new TypeError(IMPURE_FUNCTION_MESSAGE);
  }

  /** Accepts a change that the rules have made once by name. The copies that states have of a template would lack it. */
  #keepTable(snapshot: Snapshot, isAmbiguous: boolean): void {
    this.#hasAmbiguousChanges ||= isAmbiguous || this.#isTemplate(snapshot.node);
    this.#acceptChange(snapshot);
  }

  /** Returns the constants that were frozen since its last call. */
  markFrozenConstants(): Snapshot[] {
    const frozen = this.#watched.filter(isNewlyFrozen);
    for (const constant of frozen) constant.isFrozen = true;
    return frozen.map(({ snapshot }) => snapshot);
  }

  /** Reports whether markFrozenConstants would return `node`. */
  isNewlyFrozen(node: object): boolean {
    const constant = this.#constants.get(node);
    return constant !== undefined && isNewlyFrozen(constant);
  }

  /** Throws if the constants may contain the changes of one item. */
  checkIntegrity(): void {
    if (this.#hasAmbiguousChanges)
      throw new TypeError(
        "the rules have changed module-level objects of states once, and that can be neither kept nor undone; initialize those objects before register, and restart the process",
      );
    if (this.#writtenNodes.size > 0) throw new ConstantChange();
  }

  #acceptChange({ node, children }: Snapshot): void {
    const [constant, previousChildren] = [this.#constants.get(node)!, new Set(children)];
    constant.snapshot = new Snapshot(node);
    for (const child of constant.snapshot.children) {
      if (previousChildren.has(child)) continue;
      this.#watchCopyableNode(child);
      this.#addParent(child, constant);
    }
  }

  #addParent(child: object, parent: Constant): void {
    this.#constants.get(child)?.parents.push(parent);
    if (parent.reachesUnwatched || this.isDeeplyWatched(child)) return;
    const ancestors = new Set([parent]);
    for (const ancestor of ancestors) {
      ancestor.reachesUnwatched = true;
      for (const next of ancestor.parents) ancestors.add(next);
    }
  }

  /** Returns the index of `node` if it is a shared part of an initial state. */
  findIndex(node: object): number | undefined {
    const constant = this.#constants.get(node);
    return constant?.isTemplate ? undefined : constant?.index;
  }

  /**
   * Reports whether `state`, which refers to the initial `nodes`, reaches a future template twice. Only its events tell whether
   * it then needs one copy or two, as after `{ ...INITIAL, previous: state.lines }`, so it must be folded again.
   */
  mayShareTemplate(state: unknown, nodes: object[], initialState: unknown): boolean {
    const writable = nodes.filter((node) => this.#writableNodes.has(node));
    if (writable.length < 2) return false;
    const referenced = new Set(writable.map((node) => this.#constants.get(node)!));
    // Fields that are equal to those of `initialState` keep the references that they share there.
    const initialFields = Object.entries(state as object).filter(
      ([key, value]) => referenced.has(this.#constants.get(value)!) && value === Object(initialState)[key],
    );
    if (initialFields.length === writable.length) return false;
    if (referenced.size < writable.length) return true;
    const ancestors = new Set(referenced);
    for (const { parents } of ancestors)
      for (const parent of parents) {
        if (referenced.has(parent)) return true;
        ancestors.add(parent);
      }
    return false;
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

  /** Returns a copy of `state` that has the same constants. */
  copyOwnNodes(state: unknown): unknown {
    const snapshots = this.takeOwnSnapshots(state);
    return copyNodes(state, snapshots.keys(), snapshots);
  }

  /**
   * Is copyTemplates for a new state, which may be `INITIAL` or `{ ...INITIAL }`. `evolve` has computed it from `previous`.
   * `copiesNested` is the result of allowsNestedCopies before that call.
   */
  detachState(state: unknown, previous: unknown, initialState: unknown, copiesNested: boolean): unknown {
    const isNested = copiesNested && (this.#findNestedTemplates(state)?.templates.length ?? 0) > 0;
    if (state === previous && !this.hasChangedTemplate && !isNested) return state;
    if (this.#templateCount === 0 || !isNode(state) || this.#constants.has(state)) return this.copyTemplates(state);
    const copies = new Map();
    if (this.#hasTemplateField(state)) state = this.#copyTemplateFields(state, previous, initialState, copies);
    return isNested ? this.#copyNestedTemplates(state, copies) : state;
  }

  #copyTemplateFields(state: object, previous: unknown, initialState: unknown, copies: Map<unknown, object>): object {
    const kind = getKind(state);
    const values = kind.readContents(state);
    // Fields that are equal to those of `initialState` keep the references that they share there.
    if (this.#hasMovedTemplate(state, initialState))
      this.#recordAliasedTemplate(values, !this.hasChangedTemplate && this.#hasTemplateField(previous));
    // A field that was read from a nested one must share its copy.
    for (const { snapshot } of this.#listTemplates(values.filter((value) => this.#lacksNestedCopies(value))))
      this.#writtenNodes.add(snapshot.node);
    const contents = values.map((value) => this.copyTemplates(value, copies));
    const detached = Object.isExtensible(state) ? state : kind.createEmpty(contents.length);
    kind.writeContents(detached, contents);
    // Immer freezes the children of an unfrozen state, which would refuse a later write in place.
    return Object.isFrozen(state) ? Object.freeze(detached) : detached;
  }

  /** Reports false if `state` may have a template of an earlier event, which must not share the copy of the next event. */
  allowsNestedCopies(state: unknown): boolean {
    return this.#findNestedTemplates(state)?.templates.length === 0 && !this.#hasTemplateField(state);
  }

  /** Returns the templates of #nestedGroups in a small `state`, and the snapshots of its own objects. */
  #findNestedTemplates(state: unknown): { templates: object[]; snapshots: Snapshots } | undefined {
    const snapshots = this.#nestedGroups.size > 0 && scanSmallState(state, (node) => this.#constants.has(node));
    if (!snapshots) return undefined;
    const templates = [...snapshots.values()]
      .flatMap(({ children }) => children)
      .filter((node) => this.#isTemplate(node) && this.#nestedGroups.has(getCopyGroup(this.#constants.get(node)!)));
    return { templates, snapshots };
  }

  /** `copies` has those of the templates in the fields of `state`. */
  #copyNestedTemplates(state: unknown, copies: Map<unknown, object>): unknown {
    const found = this.#findNestedTemplates(state);
    if (!found) return state;
    const replacements = new Map<unknown, object>();
    for (const { snapshot } of this.#listTemplates(found.templates))
      replacements.set(snapshot.node, this.copyTemplates(snapshot.node, copies) as object);
    return replaceNestedNodes(state, found.snapshots, replacements);
  }

  /** Reports whether a nested field of a small state may have the template `value` itself. */
  #lacksNestedCopies(value: unknown): boolean {
    const constant = isNode(value) ? this.#constants.get(value) : undefined;
    return constant?.isNested === true && !this.#nestedGroups.has(getCopyGroup(constant));
  }

  /** Returns the templates among `values`, and those that they reach. */
  #listTemplates(values: unknown[]): Constant[] {
    const nodes = new Set(values.filter((value) => this.#isTemplate(value)));
    for (const node of nodes)
      for (const child of this.#constants.get(node)!.snapshot.children) if (this.#isTemplate(child)) nodes.add(child);
    return Array.from(nodes, (node) => this.#constants.get(node)!);
  }

  /**
   * If two of `values` reach one template, an earlier event may have assigned it in place, and it needs two copies.
   * Recording it as written makes the task run again with a copy after each such assignment.
   * `hasAssignedField` is set if a field of the previous state has a template itself.
   */
  #recordAliasedTemplate(values: unknown[], hasAssignedField: boolean): void {
    const [visited, aliased] = [new Set<unknown>(), [] as unknown[]];
    for (const value of values) {
      const reached = new Set([value]);
      for (const node of reached) {
        if (!this.#isTemplate(node)) continue;
        if (visited.has(node)) aliased.push(node);
        else for (const child of this.#constants.get(node)!.snapshot.children) reached.add(child);
        visited.add(node);
      }
    }
    for (const { snapshot } of this.#listTemplates(aliased))
      if (hasAssignedField || this.#lacksNestedCopies(snapshot.node)) this.#writtenNodes.add(snapshot.node);
  }

  /** Must follow the exception `cause` of `evolve` on `getState()`. Finds the frozen constants of which it needs copies. */
  recordFrozenTargets(getState: () => unknown, evolve: (state: unknown) => unknown, cause: unknown): void {
    // Until hasChangedTemplate is set, a reset in place gives a state the templates themselves.
    const lacksCopies = (node: object) => this.isShared(node) || (this.#isTemplate(node) && !this.hasChangedTemplate);
    const frozen = this.#watched.filter(
      ({ snapshot }) => snapshot.hasLostExtensibility() && lacksCopies(snapshot.node),
    );
    // A changed constant invalidates the fold anyway, and a further call could reverse the change.
    if (frozen.length === 0 || this.#watched.some(({ snapshot }) => snapshot.hasChanged())) return;
    const state = getState();
    for (const snapshots of this.#listCopySelections(state, frozen)) {
      const targets = [...findFrozenTargets(state, snapshots, evolve, cause)].filter(lacksCopies);
      for (const node of targets) this.#writtenNodes.add(node);
      if (targets.length > 0) return;
    }
  }

  /** Returns the objects to copy in each repetition. A write may depend on the identity of another of `frozen`. */
  *#listCopySelections(state: unknown, frozen: Constant[]): Generator<Snapshots> {
    const selectSnapshots = (isCopied: (constant: Constant) => boolean) =>
      takeSnapshots(state, (node) => {
        const constant = this.#constants.get(node);
        if (!constant) return new Snapshot(node);
        return isCopied(constant) ? constant.snapshot : undefined;
      });
    if (frozen.some(({ family }) => family.hasTemplate)) yield selectSnapshots(({ family }) => family.hasTemplate);
    const reached = selectSnapshots(() => true);
    yield reached;
    const candidates = frozen.filter(({ snapshot, family }) => !family.isLarge && reached.has(snapshot.node));
    for (const candidate of candidates.slice(0, MAX_FROZEN_CANDIDATE_COUNT)) {
      const copied = findAncestors([candidate.snapshot.node], reached);
      yield selectSnapshots(({ snapshot }) => copied.has(snapshot.node));
    }
  }

  /**
   * Restores the changed constants. "repeatable" means that states get copies of some of them from now on.
   * Otherwise a function has reached a template without a state, and would change it again.
   */
  undoChanges(): "none" | "repeatable" | "impure" {
    const templates = new Set(this.#watched.filter(({ snapshot }) => snapshot.hasChanged()));
    for (const node of this.#writtenNodes) templates.add(this.#constants.get(node)!);
    this.#writtenNodes.clear();
    if (templates.size === 0) return "none";
    const previousCount = this.#templateCount + this.#nestedGroups.size;
    // A frozen object cannot be restored. States get copies of its snapshot.
    const unrestored = new Set([...templates].filter(({ snapshot }) => !snapshot.restoreNode()));
    this.#watched = this.#watched.filter((constant) => !unrestored.has(constant));
    // `evolve` takes a discovered one by name, and no further change would reveal that.
    this.hasChangedTemplate ||= this.#discovered.some((constant) => unrestored.has(constant));
    this.#discovered = this.#discovered.filter((constant) => !unrestored.has(constant));
    for (const { snapshot } of unrestored) this.#unrestoredNodes.add(snapshot.node);
    for (const template of templates) {
      if (!template.isTemplate) this.#templateCount++;
      if (template.isNested) this.#nestedGroups.add(getCopyGroup(template));
      template.isTemplate = true;
      const { parents, family } = template;
      for (const parent of parents) templates.add(parent);
      family.hasTemplate = true;
      if (family.isLarge) for (const member of family.members.splice(0)) templates.add(member);
    }
    return this.#templateCount + this.#nestedGroups.size > previousCount ? "repeatable" : "impure";
  }

  #isTemplate(value: unknown): boolean {
    return isNode(value) && this.#constants.get(value)?.isTemplate === true;
  }

  #hasTemplateField(state: unknown): boolean {
    return isNode(state) && Object.values(state).some((value) => this.#isTemplate(value));
  }

  /** Reports whether `state` has a template in a field in which `initialState` has another value. */
  #hasMovedTemplate(state: object, initialState: unknown): boolean {
    return Object.entries(state).some(([key, value]) => this.#isTemplate(value) && value !== Object(initialState)[key]);
  }

  #addNodes(root: unknown, isInitial: boolean, earlier?: Snapshots): void {
    const snapshots = this.takeOwnSnapshots(root, earlier);
    const buffers = new Set<ArrayBufferLike>();
    for (const { node, kind } of snapshots.values()) checkCopyable(node, kind, buffers);
    if (!isInitial) this.#discoveredCount += snapshots.size;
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
    for (const [node, { children }] of snapshots)
      for (const child of children) this.#addParent(child, this.#constants.get(node)!);
  }
}
