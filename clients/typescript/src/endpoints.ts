// A gateway's own error, such as that of a lost partition, does not show that another endpoint is better. So it moves
// only the failed call. All calls move when their endpoint gives no answer or refuses the client, or when another has served a call that it failed.
// A call may end before it finds such an endpoint. A probe then searches all endpoints, whatever the timeouts of the calls are.

import { isEndpointRefusal, type TagstoreError } from "./error.js";

/** An endpoint that has been silent for this long gets one failed call at a time. */
const MAX_SILENCE_MS = 250;

/** What a probe has found. An `unready` endpoint answers `head`, but fails its readiness check. */
export type EndpointHealth = "ready" | "unready" | "failed";

/** Selects the endpoint of each send. */
export class EndpointSelector {
  /** The endpoint that new calls use. */
  currentIndex = 0;
  /** The first endpoint to test, and the current one when the probe was requested. */
  #probeRequest: { firstIndex: number; previousCurrentIndex: number } | undefined;
  #isProbing = false;
  /** `silentSince` is Infinity after an answer, -Infinity after a failure without one, and otherwise the time of the next send. */
  readonly #states: { sendCount: number; silentSince: number }[];

  constructor(count: number) {
    this.#states = Array.from({ length: count }, () => ({ sendCount: 0, silentSince: Infinity }));
  }

  /**
   * Returns the endpoint for the resend of a call that has failed at `index`, which was the current one or its
   * alternative while that was `previousCurrentIndex`. `startSend` must follow at once.
   */
  selectForResend(index: number, previousCurrentIndex: number): number {
    if (this.currentIndex !== previousCurrentIndex && this.currentIndex !== index) return this.currentIndex;
    const isEligible = (next: number) =>
      next === this.currentIndex || this.#isResponsive(next) || this.#states[next]!.sendCount === 0;
    return this.#findNext(index, isEligible)!;
  }

  /** `endSend` must follow. */
  startSend(index: number): void {
    const state = this.#states[index]!;
    state.sendCount++;
    if (state.silentSince === Infinity) state.silentSince = performance.now();
  }

  endSend(index: number): void {
    this.#states[index]!.sendCount--;
  }

  /** Takes a result or a final error. `previousCurrentIndex` was current at the start of the send. */
  recordResult(index: number, previousCurrentIndex: number): void {
    this.#states[index]!.silentSince = Infinity;
    if (this.currentIndex === previousCurrentIndex) this.currentIndex = index;
  }

  /**
   * Takes a call that has ended with an abort or a transient error. `previousCurrentIndex` was current at its start.
   * The probe begins after `failedIndex`. Without one, the current endpoint may be healthy, and is tested first.
   */
  requestProbe(previousCurrentIndex: number, failedIndex?: number): void {
    if (previousCurrentIndex !== this.currentIndex || this.#states.length === 1) return;
    const firstIndex = failedIndex === undefined ? previousCurrentIndex : this.getNextIndex(failedIndex);
    this.#probeRequest = { firstIndex, previousCurrentIndex };
  }

  get needsProbe(): boolean {
    return !this.#isProbing && this.#probeRequest?.previousCurrentIndex === this.currentIndex;
  }

  /**
   * Moves all calls to the first ready endpoint in cyclic order. Without one, they leave only a failed endpoint,
   * for an unready one. `getHealth` must not reject.
   */
  async runProbe(getHealth: (index: number) => Promise<EndpointHealth>): Promise<void> {
    const { firstIndex, previousCurrentIndex } = this.#probeRequest!;
    const indexes = this.#states.map((_, offset) => (firstIndex + offset) % this.#states.length);
    this.#isProbing = true;
    // The others are tested at once, so the duration does not depend on the number of failed endpoints.
    const answers = [getHealth(firstIndex)];
    if ((await answers[0]) !== "ready") answers.push(...indexes.slice(1).map(getHealth));
    const findIndex = async (health: EndpointHealth) => {
      for (const [offset, answer] of answers.entries()) if ((await answer) === health) return indexes[offset];
      return undefined;
    };
    let index = await findIndex("ready");
    if (index === undefined && (await answers[indexes.indexOf(previousCurrentIndex)]) === "failed")
      index = await findIndex("unready");
    if (index !== undefined && this.currentIndex === previousCurrentIndex) this.currentIndex = index;
    await Promise.all(answers);
    this.#probeRequest = undefined;
    this.#isProbing = false;
  }

  /** Takes a transient error or an endpoint's refusal. */
  recordFailure(index: number, error: TagstoreError): void {
    const isAnswer = isGatewayAnswer(error);
    this.#states[index]!.silentSince = isAnswer ? Infinity : -Infinity;
    if (isAnswer || this.currentIndex !== index) return;
    this.currentIndex = this.#findNext(index, (next) => this.#isResponsive(next)) ?? this.getNextIndex(index);
  }

  getNextIndex(index: number): number {
    return (index + 1) % this.#states.length;
  }

  #isResponsive(index: number): boolean {
    return performance.now() - this.#states[index]!.silentSince < MAX_SILENCE_MS;
  }

  /** Tries `index` itself last. */
  #findNext(index: number, isAccepted: (index: number) => boolean): number | undefined {
    for (let count = 0; count < this.#states.length; count++)
      if (isAccepted((index = this.getNextIndex(index)))) return index;
    return undefined;
  }
}

/** Reports whether a gateway has accepted the client, and has itself given the transient `error`. */
export function isGatewayAnswer(error: TagstoreError): boolean {
  return error.cause === undefined && !isEndpointRefusal(error);
}

/** The failures of one call since a gateway has last accepted it. */
export class EndpointRefusals {
  readonly #failedIndexes = new Set<number>();
  readonly #refusingIndexes = new Set<number>();

  constructor(private readonly endpointCount: number) {}

  clear(): void {
    this.#failedIndexes.clear();
    this.#refusingIndexes.clear();
  }

  /** Reports whether `error` is a refusal that ends the call: all endpoints have refused it, or all have failed and this one refuses again. */
  recordFailure(index: number, error: TagstoreError): boolean {
    if (isGatewayAnswer(error)) return (this.clear(), false);
    const haveAllFailed = this.#failedIndexes.add(index).size === this.endpointCount;
    if (!isEndpointRefusal(error)) return false;
    const isRepeated = this.#refusingIndexes.has(index);
    return this.#refusingIndexes.add(index).size === this.endpointCount || (haveAllFailed && isRepeated);
  }
}
