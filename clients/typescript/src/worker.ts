import { waitForRetry } from "./backoff.js";
import { computeCodeId, findVariantIndex } from "./code_id.js";
import { encodeJSON } from "./codec.js";
import type { PreparedCommand } from "./command.js";
import type { Outcome } from "./decide.js";
import { EndpointSelector } from "./endpoints.js";
import { hasCode, isTransient, type TagstoreError } from "./error.js";
import { convertFailure } from "./fence.js";
import type { RegisterOptions } from "./handle.js";
import { RESIDENT_PREFIX } from "./resident.js";
import { Session } from "./session.js";
import type { TaskRunner } from "./task.js";
import { startLine, traceSend } from "./tracing.js";
import type { Transport } from "./transport.js";

/** Separates the registrations that a gateway refuses for a lasting reason, such as a removed token. */
const REFUSED_REGISTRATION_DELAY_MS = 1000;

/** Runs the commands of one decider through a gateway. It keeps the process alive until it is closed. */
export class Worker {
  /** Commands go to the endpoint of the session, so their answers must not move the other calls. */
  #commandEndpoints?: EndpointSelector;
  #session!: Session;
  readonly #closing = new AbortController();

  private constructor(
    private readonly transport: Transport,
    private readonly runner: TaskRunner,
    private readonly registration: string,
  ) {}

  static async register(transport: Transport, runner: TaskRunner, options: RegisterOptions): Promise<Worker> {
    const { name, version, folds = {}, query, decide } = runner.rules.decider;
    const foldParts = Object.values(folds).flatMap((fold) => [fold.initialState, fold.evolve, fold.clone]);
    const parts = [query, decide, ...foldParts];
    const functions = parts.filter((part) => typeof part === "function");
    const variantIndex = findVariantIndex(transport, JSON.stringify([name, version]), functions);
    const codeId = await computeCodeId(options.codeId, [
      parts.map((part) => [typeof part, String(part)]),
      variantIndex,
    ]);
    if (!codeId)
      console.warn(`tagstore: the code of decider "${name}" cannot be identified, so it shares no work; set codeId`);
    const types = Object.fromEntries(Object.entries(folds).map(([name, { types }]) => [name, { types }]));
    const registration = encodeJSON({
      decider: name,
      version,
      codeId,
      folds: types,
      acceptsRepeatedSlots: true,
      residentPrefix: RESIDENT_PREFIX,
      trustsPeers: options.trustsPeers,
    });
    const worker = new Worker(transport, runner, registration);
    const index = await transport.repeatSend({}, (index) => worker.#openSession(index).then(() => index));
    void worker.#replaceLostSessions(index);
    return worker;
  }

  /** The query of `command` has only folds. */
  async runCommand({ text, items, idempotencyKey, call }: PreparedCommand): Promise<Outcome<any>> {
    const { signal, isNewKey, waitForResend } = call;
    const fields = `"command":${text},${encodeJSON({ items: this.runner.rules.nameItems(items), idempotencyKey, isNewKey }).slice(1, -1)}`;
    const onFailure = (error: unknown) => (call.isInDoubt ||= hasCode(error, "outcome_unknown"));
    const sendCommand = async (fence: string) => {
      const session = this.#session;
      await session.opened;
      signal?.throwIfAborted();
      if (session.failure) throw session.failure;
      return traceSend(this.transport.options.openTelemetry, "decide", (traceparent) => {
        const line = `${startLine(traceparent)}${fields},${fence}${call.isInDoubt ? ',"isResend":true' : ""}}`;
        return session.batcher.sendCall({ line, signal, isAppend: true }) as Promise<Outcome<unknown>>;
      });
    };
    const { transport } = this;
    try {
      return await transport.fenceTokens.runCall(call, (fence) =>
        transport.repeatSend(
          { signal, onFailure },
          () => sendCommand(fence),
          waitForResend,
          (this.#commandEndpoints ??= new EndpointSelector(transport.options.endpoints.length)),
        ),
      );
    } catch (cause) {
      // The gateway answers a resend with these codes only once no earlier send can commit.
      throw convertFailure(
        call,
        cause,
        ["decider_failed", "limit_exceeded", "fenced", "idempotency_key_reused"],
        idempotencyKey,
      );
    }
  }

  /** Hands this worker's items to the others. No command may be running. */
  async close(): Promise<void> {
    this.#closing.abort();
    await this.#session.close();
  }

  #openSession(index: number): Promise<void> {
    this.#session = new Session(this.transport, index, this.runner, this.registration);
    return this.#session.opened;
  }

  /**
   * Registers again, indefinitely. Meanwhile each send fails with the last session's error. A worker may
   * have no calls of its own, so a refusal that needs an operator is also logged, once until the next session.
   */
  async #replaceLostSessions(index: number): Promise<void> {
    const { signal } = this.#closing;
    let reportedCode: string | undefined;
    for (let failureCount = 0, delayMs = 0; ;) {
      await this.#session.ended;
      this.runner.residents.dropAllStates();
      await waitForRetry(failureCount, delayMs, signal);
      if (signal.aborted) return;
      index = this.transport.endpoints.getNextIndex(index);
      try {
        await this.#openSession(index);
        [failureCount, delayMs, reportedCode] = [0, 0, undefined];
      } catch (error) {
        failureCount++;
        delayMs = isTransient(error) ? 0 : REFUSED_REGISTRATION_DELAY_MS;
        const { code, message } = error as TagstoreError;
        if (delayMs === 0 || code === reportedCode) continue;
        reportedCode = code;
        console.warn(
          `tagstore: decider "${this.runner.rules.decider.name}" runs no commands until it can register: ${message}`,
        );
      }
    }
  }
}
