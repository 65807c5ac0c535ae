import { CallLimiter } from "./call_limiter.js";
import { captureCommand, type CommandOptions } from "./command.js";
import type { Outcome } from "./decide.js";
import type { DirectRunner } from "./direct.js";
import { TagstoreError } from "./error.js";
import type { Worker } from "./worker.js";

/**
 * Further commands wait in the process. Otherwise the refusals and resends of an overload would
 * use up the thread that also runs the decider, and the overload would sustain itself.
 */
const MAX_RUNNING_COMMAND_COUNT = 2048;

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

/** Runs the commands of one decider. With a worker, it keeps the process alive until it is closed. */
export class DeciderHandle<Command, Result> {
  readonly #calls: CallLimiter;
  #runningCount = 0;
  #onIdle?: () => void;
  #closed?: Promise<void>;

  constructor(
    private readonly direct: DirectRunner,
    private readonly worker?: Worker,
  ) {
    this.#calls = new CallLimiter(MAX_RUNNING_COMMAND_COUNT, direct.transport.options);
  }

  /**
   * Runs `command` until it commits or is refused. It commits at most once, and any error except
   * `outcome_unknown` means that this call never commits it.
   */
  async decide(command: Command, options: CommandOptions = {}): Promise<Outcome<Result>> {
    if (this.#closed) throw new TagstoreError("invalid_argument", "the decider is closed");
    const prepareCommand = captureCommand(this.direct.transport, this.direct.rules, command, options);
    this.#runningCount++;
    try {
      return await this.#calls.runCall(options.signal, 1, (waitForResend) => {
        const prepared = prepareCommand();
        prepared.call.waitForResend = waitForResend;
        const isForWorker = this.worker && !prepared.queryError && prepared.items.every((item) => "fold" in item);
        return (isForWorker ? this.worker : this.direct).runCommand(prepared);
      });
    } finally {
      if (--this.#runningCount === 0) this.#onIdle?.();
    }
  }

  /** Refuses new commands, waits for the running ones, and hands this worker's items to the others. */
  close(): Promise<void> {
    return (this.#closed ??= this.#drainAndClose());
  }

  async #drainAndClose(): Promise<void> {
    if (this.#runningCount > 0) await new Promise<void>((resolve) => (this.#onIdle = resolve));
    await this.worker?.close();
  }
}
