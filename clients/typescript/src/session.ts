import { waitForRetry } from "./backoff.js";
import type { Batcher } from "./batcher.js";
import { convertError, hasCode, isTransient, TagstoreError } from "./error.js";
import { parseLines } from "./lines.js";
import type { Task, TaskRunner } from "./task.js";
import type { Call, Transport } from "./transport.js";

type Message = { workerId: string; fenceToken: string } | (Task & { taskId: number }) | { error: object };

/** One registration of a worker at one gateway; see docs/openapi.yaml. It ends with its stream, or if a reply is refused. */
export class Session {
  /** Settles with the first heartbeat, or with the failure before it. */
  readonly opened: Promise<void>;
  readonly ended: Promise<void>;
  /** Sends commands. */
  readonly batcher: Batcher;
  /** The reason why the session has ended. */
  failure?: unknown;
  readonly #connection = new AbortController();
  #path = "";

  constructor(
    private readonly transport: Transport,
    private readonly endpointIndex: number,
    private readonly runner: TaskRunner,
    registration: string,
  ) {
    this.batcher = transport.createBatcher(
      endpointIndex,
      () => `${this.#path}/commands?fenceToken=${transport.fenceTokens.latestToken}`,
    );
    let onOpen: () => void;
    const firstHeartbeat = new Promise<void>((resolve) => (onOpen = resolve));
    this.ended = this.#receiveMessages(registration, () => onOpen()).catch((error) => this.#abort(error));
    this.opened = Promise.race([firstHeartbeat, this.ended.then(() => Promise.reject(this.failure))]);
  }

  /** Lets the gateway hand this worker's items to others, and then ends the session. */
  async close(): Promise<void> {
    if (this.#path && !this.failure) {
      // After a failure, the gateway notices the closed connection instead.
      await this.transport.fetchJSON(this.endpointIndex, { path: this.#path, method: "DELETE" }).catch(() => {});
    }
    this.#abort("the worker has closed");
  }

  #abort(cause: unknown): void {
    this.failure ??= cause instanceof TagstoreError ? cause : new TagstoreError("unavailable", `${cause}`, { cause });
    this.#connection.abort();
  }

  /**
   * Resends `reply` while the session lasts, which the gateway's task timeout bounds. Ending the
   * session instead would count as a lost owner for every command that other workers have sent here.
   */
  async #sendReply(reply: Call): Promise<void> {
    for (let failureCount = 0; !this.failure; failureCount++) {
      try {
        await this.transport.fetchJSON(this.endpointIndex, reply);
        return;
      } catch (error) {
        // An earlier send has arrived. If the reply is invalid instead, the gateway ends the session.
        if (failureCount > 0 && hasCode(error, "invalid_argument")) return;
        if (!isTransient(error)) throw error;
      }
      await waitForRetry(failureCount, 0, this.#connection.signal);
    }
  }

  async #receiveMessages(body: string, onHeartbeat: () => void): Promise<void> {
    const { transport, endpointIndex } = this;
    const call = { path: "/v1/workers", body, signal: this.#connection.signal };
    const chunks = transport.streamResponse(endpointIndex, call, transport.options.attemptTimeoutMs);
    for await (const messages of parseLines<Message>(chunks)) {
      for (const message of messages) {
        if ("taskId" in message) {
          const reply = { path: `${this.#path}/tasks/${message.taskId}`, body: this.runner.runTask(message) };
          this.#sendReply(reply).catch((error) => this.#abort(`replying to a task: ${error}`));
        } else if ("workerId" in message) {
          this.#path = `/v1/workers/${message.workerId}`;
          transport.fenceTokens.recordToken(message.fenceToken);
          onHeartbeat();
        } else if ("error" in message) {
          throw convertError(message.error);
        }
      }
    }
    throw new Error("the gateway has ended the worker's session");
  }
}
