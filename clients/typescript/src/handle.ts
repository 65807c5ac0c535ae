import { isAbortReason } from "./abort.js";
import { waitForRetry } from "./backoff.js";
import { CallLimiter } from "./call_limiter.js";
import { computeCodeId, findVariantIndex } from "./code_id.js";
import { encodeCommand, encodeJSON } from "./codec.js";
import type { Outcome } from "./decide.js";
import { formatCause, hasCode, isTransient, TagstoreError } from "./error.js";
import { parseJSON } from "./json.js";
import { RESIDENT_PREFIX } from "./resident.js";
import { definedDeciders } from "./rules.js";
import { Session } from "./session.js";
import { isPrimitive } from "./state.js";
import type { TaskRunner } from "./task.js";
import type { Transport } from "./transport.js";
import type { CallOptions } from "./types.js";
import { checkFields } from "./validation.js";

/**
 * Further commands wait in the process. Otherwise the refusals and resends of an overload would
 * use up the thread that also runs the decider, and the overload would sustain itself.
 */
const MAX_RUNNING_COMMAND_COUNT = 2048;

/** Separates the registrations that a gateway refuses for a lasting reason, such as a removed token. */
const REFUSED_REGISTRATION_DELAY_MS = 1000;

/** The options of Client.register. */
export interface RegisterOptions {
  /** Identifies the program's code, for example by its commit. The default is a hash of all loaded modules. */
  codeId?: string;
  /** The memory of states that are no primitives, estimated by their events, beyond which idle ones are dropped. Default 256 MiB. */
  maxStateBytes?: number;
  /**
   * Declares that `decide` changes no state. It then gets the cached state itself, which saves a `clone` or a refold
   * per decision. Default false, since a change would give wrong answers; see journal/typescript-fold-contract.md.
   */
  trustsDecide?: boolean;
  /**
   * Declares that all processes with this code, name, version and token have the same rules, whatever settings those read.
   * They then send the commands of a hot item to one owner and pass states to each other, which is faster. If the
   * declaration is false, a command can commit under another process's setting. Default false.
   */
  trustsPeers?: boolean;
}

/** The options of DeciderHandle.decide. */
export interface CommandOptions extends CallOptions {
  /** If it has committed, the outcome has the original positions and result. One is generated when it is absent or empty. */
  idempotencyKey?: string;
}

/** Runs the commands of one registered decider. It keeps the process alive until it is closed. */
export class DeciderHandle<Command, Result> {
  #session!: Session;
  readonly #closing = new AbortController();
  #closed?: Promise<void>;
  readonly #calls: CallLimiter;

  private constructor(
    private readonly transport: Transport,
    private readonly runner: TaskRunner,
    private readonly registration: string,
  ) {
    this.#calls = new CallLimiter(MAX_RUNNING_COMMAND_COUNT, transport.options);
  }

  /** Implements Client.register. */
  static async register<Command, Result>(transport: Transport, runner: TaskRunner, options: RegisterOptions) {
    const { name, version, folds, query, decide } = runner.rules.decider;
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
    const handle = new DeciderHandle<Command, Result>(transport, runner, registration);
    const index = await transport.repeatSend({}, (index) => handle.#openSession(index).then(() => index));
    void handle.#replaceLostSessions(index);
    return handle;
  }

  /**
   * Runs `command` until it commits or is refused. It commits at most once, and any error except
   * `outcome_unknown` means that this call never commits it.
   */
  async decide(command: Command, options: CommandOptions = {}): Promise<Outcome<Result>> {
    checkFields("the options", options, { idempotencyKey: true, signal: true });
    if (this.#closed) throw new TagstoreError("invalid_argument", "the decider is closed");
    const encoded = encodeCommand(command);
    const { signal } = options;
    let { idempotencyKey } = options;
    const isNewKey = !idempotencyKey;
    idempotencyKey ||= this.transport.fenceTokens.generateKey(this.transport.clusterId);
    let items: object[] | undefined;
    let queryError: unknown;
    try {
      if ((!isPrimitive(command) || Object.is(command, -0)) && !definedDeciders.has(this.runner.rules.decider))
        throw new TagstoreError(
          "invalid_argument",
          "the rules get a copy of this command from its JSON, without the identity of its objects, undefined fields and -0. " +
            `If they depend on none of those, register the result of Client.defineDecider; see "Upgrade" in CHANGELOG.md`,
        );
      items = this.runner.rules.selectItems(parseJSON(encoded));
    } catch (cause) {
      queryError = hasCode(cause, "invalid_argument")
        ? cause
        : new TagstoreError("decider_failed", `query failed with ${formatCause(cause)}`, { cause });
      // An earlier release may have committed the command. Without items, the gateway only looks its key up.
      if (isNewKey) throw queryError;
    }
    const fields = `"command":${encoded},${encodeJSON({ items, idempotencyKey, isNewKey }).slice(1, -1)}`;
    let isResend = false;
    const onFailure = (error: unknown) => {
      isResend ||= hasCode(error, "outcome_unknown");
    };
    const sendCommand = async (fence: string) => {
      const session = this.#session;
      await session.opened;
      signal?.throwIfAborted();
      if (session.failure) throw session.failure;
      const line = `{${fields},${fence}${isResend ? ',"isResend":true' : ""}}`;
      return session.batcher.sendCall({ line, signal, isAppend: true });
    };
    const { transport } = this;
    const start = transport.fenceTokens.startCall();
    try {
      return await this.#calls.runCall(signal, 1, (waitForResend) => {
        const sendRepeatedly = (fence: string) =>
          transport.repeatSend({ signal, onFailure }, () => sendCommand(fence), waitForResend);
        return transport.fenceTokens.runCall({ isNewKey, signal }, sendRepeatedly, start) as Promise<Outcome<Result>>;
      });
    } catch (cause) {
      const isAborted = isAbortReason(cause, signal);
      if (!items && !isAborted && hasCode(cause, "invalid_argument")) throw queryError;
      // The gateway answers a resend with these codes only once no earlier send can commit.
      const isFinal = hasCode(cause, "decider_failed", "limit_exceeded", "fenced", "idempotency_key_reused");
      if (!isResend || (isFinal && !isAborted)) throw cause;
      const message = `the command with idempotencyKey "${idempotencyKey}" may commit; its last send failed with ${formatCause(cause)}`;
      const retryAfterMs = !isAborted && isTransient(cause) ? cause.retryAfterMs : undefined;
      throw new TagstoreError("outcome_unknown", message, { cause, idempotencyKey, retryAfterMs });
    }
  }

  /** Refuses new commands, waits for the running ones, and hands this worker's items to the others. */
  close(): Promise<void> {
    return (this.#closed ??= this.#drainAndClose());
  }

  async #drainAndClose(): Promise<void> {
    await this.#calls.waitUntilIdle();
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
      index = this.transport.getNextIndex(index);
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
