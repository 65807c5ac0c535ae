// A state may refer to objects that exist outside it: the parts of `initialState`, and module-level values that
// `evolve` puts in. A copy of `const CANCELED = {}` would fail `state.status === CANCELED`, and nothing in a value
// says where it comes from. So each event is folded into two states. An object that both contain is the application's.

import { collectNodes } from "./graph.js";
import { copyNodes, findAncestors, listNodes, type Snapshot, type Snapshots } from "./snapshot.js";

/** Two results of the same fold. `decide` never sees the twin. */
export class StatePair {
  /** The objects of `state` at the last scan. */
  snapshots: Snapshots = new Map();
  /** Those of them that the twin has too. */
  shared: Snapshot[] = [];
  /** The number of objects and values in `snapshots`. */
  size = 0;
  /** False if the state has changed since the last scan. */
  isScanned = false;
  /** The part of the scan budget that the state has used; see evolve.ts. */
  scannedSize = 0;

  constructor(
    public state: unknown,
    public twin: unknown,
  ) {}

  /** Brings the fields above up to date. `snapshots` are those of `state`. */
  recordScan(snapshots: Snapshots): void {
    let hasNewNode = false;
    this.size = 0;
    for (const { node, contents } of snapshots.values()) {
      hasNewNode ||= !this.snapshots.has(node);
      this.size += 1 + contents.length;
    }
    const candidates = hasNewNode ? collectNodes(this.twin) : listNodes(this.shared);
    this.shared = [];
    for (const node of candidates) if (snapshots.has(node)) this.shared.push(snapshots.get(node)!);
    this.snapshots = snapshots;
    this.isScanned = true;
  }

  /** Undoes the changes since the last scan to the objects that are not shared. Reports whether there were any. */
  undoPrivateChanges(): boolean {
    const shared = new Set(this.shared);
    const changed: Snapshot[] = [];
    for (const snapshot of this.snapshots.values())
      if (!shared.has(snapshot) && (snapshot.hasChanged() || snapshot.hasLostExtensibility())) changed.push(snapshot);
    if (changed.some((snapshot) => snapshot.hasLostExtensibility() || !snapshot.restoreNode())) {
      this.state = this.copyState();
      this.isScanned = false;
    }
    return changed.length > 0;
  }

  /**
   * Returns a copy of the state as it was at the last scan. It has the shared objects themselves,
   * except `detached` and those that reach one of them.
   */
  copyState(detached: object[] = [], copyValue = copyNodes): unknown {
    const copied = new Set(this.snapshots.keys());
    const ancestors = findAncestors(detached, this.snapshots);
    for (const { node } of this.shared) if (!ancestors.has(node)) copied.delete(node);
    return copyValue(this.state, copied, this.snapshots);
  }
}
