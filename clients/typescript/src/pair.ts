// A state may refer to objects that exist outside it: the parts of `initialState`, and module-level values that
// `evolve` puts in. A copy of `const CANCELED = {}` would fail `state.status === CANCELED`, and nothing in a value
// says where it comes from. So each event is folded into two states. An object that both contain is the application's.

import { collectNodes } from "./graph.js";
import { copyNodes, takeStateSnapshots, type Snapshot, type Snapshots } from "./snapshot.js";

/** Two results of the same fold. `decide` never sees the twin. */
export class StatePair {
  /** The objects of `state` at the last scan. */
  snapshots: Snapshots = new Map();
  /** Those of them that the twin has too. */
  shared: Snapshot[] = [];
  /** The number of objects and values in `snapshots`. */
  size = 0;
  /** False if the state, or an object of the application in it, may have changed since the last scan. */
  isScanned = false;

  constructor(
    public state: unknown,
    public twin: unknown,
  ) {}

  /** Brings the fields above up to date. `snapshots` are those of `state`. */
  scanState(snapshots = takeStateSnapshots(this.state, this.snapshots)): void {
    let hasNewNode = false;
    this.size = 0;
    for (const { node, contents } of snapshots.values()) {
      hasNewNode ||= !this.snapshots.has(node);
      this.size += 1 + contents.length;
    }
    const candidates = hasNewNode ? collectNodes(this.twin) : this.shared.map(({ node }) => node);
    this.shared = [];
    for (const node of candidates) if (snapshots.has(node)) this.shared.push(snapshots.get(node)!);
    this.snapshots = snapshots;
    this.isScanned = true;
  }

  /** Returns a copy of the state as it was at the last scan. It has the shared objects themselves, except `detached`. */
  copyState(detached?: Set<object>): unknown {
    const privateNodes = new Set(this.snapshots.keys());
    for (const { node } of this.shared) if (!detached?.has(node)) privateNodes.delete(node);
    return copyNodes(this.state, privateNodes, this.snapshots);
  }
}
