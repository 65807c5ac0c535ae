// The refusal of a key fences it: a send with an earlier token fails with `fenced`. A call keeps the latest
// token that its process knew at its start. A fence that follows it either came during the call, and must
// end it, or came before and was unknown to the process. So a call continues only if it is younger than the fence.

import { isAbortReason } from "./abort.js";
import { hasCode, TagstoreError } from "./error.js";

/** A delayed answer makes a call seem older, so one comparison does not end it. */
const MAX_FENCED_COUNT = 3;

/** Holds the latest fence token of a client. A token is `POSITION.INDEX`. */
export class FenceTokens {
  #position = 0;
  #index = 1;

  get latestToken(): string {
    return `${this.#position}.${this.#index}`;
  }

  recordToken(token = "0.1"): void {
    this.recordPosition(...(token.split(".").map(Number) as [number, number]));
  }

  recordPosition(position: number, index = 1): void {
    if (position > this.#position || (position === this.#position && index > this.#index))
      [this.#position, this.#index] = [position, index];
  }

  startCall(): { token: string; startTime: number } {
    return { token: this.latestToken, startTime: performance.now() };
  }

  /** Returns a unique key, which the cluster `clusterId` need not search for before the latest position. */
  generateKey(clusterId: string): string {
    return crypto.randomUUID() + (clusterId && `@${clusterId.slice(0, 8)}:${this.#position}`);
  }

  /** Runs `send` with the JSON fields of a token, and again after a fence that may precede the call. */
  async runCall<Result>(
    { isNewKey, signal }: { isNewKey?: boolean; signal?: AbortSignal },
    send: (fenceFields: string) => Promise<Result>,
    { token, startTime } = this.startCall(),
  ): Promise<Result> {
    const callId = Math.floor(Math.random() * 2 ** 32);
    for (let fencedCount = 0; ;) {
      try {
        return await send(`"fenceToken":"${token}","callId":${callId}`);
      } catch (error) {
        if (isAbortReason(error, signal)) throw error;
        if (error instanceof TagstoreError) this.recordToken(error.fenceToken);
        if (!hasCode(error, "fenced")) throw error;
        // The latest token may also pass a fence that was set after this error, and whose age is unknown.
        if (isNewKey) token = this.latestToken;
        else if (error.fenceToken && performance.now() - startTime < (error.fenceAgeMs ?? 0)) token = error.fenceToken;
        else if (++fencedCount === MAX_FENCED_COUNT) throw error;
      }
    }
  }
}
