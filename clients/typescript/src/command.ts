import { encodeCommand } from "./codec.js";
import { formatCause, hasCode, TagstoreError } from "./error.js";
import type { FencedCall } from "./fence.js";
import { parseJSON } from "./json.js";
import { definedDeciders, type Item, type Rules } from "./rules.js";
import { isPrimitive } from "./state.js";
import type { Transport } from "./transport.js";
import type { CallOptions } from "./types.js";
import { checkFields } from "./validation.js";

/** The options of a command. */
export interface CommandOptions extends CallOptions {
  /** If it has committed, the outcome has the original positions and result. One is generated when it is absent or empty. */
  idempotencyKey?: string;
}

/** A command as it was at the start of its call. */
export interface PreparedCommand {
  text: string;
  /** Is decoded from `text`. */
  value: unknown;
  idempotencyKey: string;
  call: FencedCall;
  /** Is empty with `queryError`, which is the answer unless the key has committed. */
  items: readonly Item[];
  queryError?: unknown;
}

/** Copies `command` and starts its call. The result runs the query, so that a waiting call costs little time and memory. */
export function captureCommand(
  transport: Transport,
  rules: Rules,
  command: unknown,
  options: CommandOptions,
): () => PreparedCommand {
  checkFields("the options", options, { idempotencyKey: true, signal: true });
  const text = encodeCommand(command);
  const isAmbiguous = (!isPrimitive(command) || Object.is(command, -0)) && !definedDeciders.has(rules.decider);
  const call = transport.fenceTokens.startCall(!options.idempotencyKey, options.signal);
  const idempotencyKey = options.idempotencyKey || transport.fenceTokens.generateKey(transport.clusterId);
  return () => {
    const value = parseJSON(text);
    try {
      if (isAmbiguous)
        throw new TagstoreError(
          "invalid_argument",
          "the rules get a copy of this command from its JSON, without the identity of its objects, undefined fields and -0. " +
            `If they depend on none of those, use the result of Client.defineDecider; see "Upgrade" in CHANGELOG.md`,
        );
      return { text, value, idempotencyKey, call, items: rules.selectItems(value) };
    } catch (cause) {
      const queryError = hasCode(cause, "invalid_argument") ? cause : convertRuleError("query", cause);
      return { text, value, idempotencyKey, call, items: [], queryError };
    }
  };
}

/** Returns the error of a command for what the application's function has thrown. */
export function convertRuleError(functionName: string, cause: unknown): TagstoreError {
  return new TagstoreError("decider_failed", `${functionName} failed with ${formatCause(cause)}`, { cause });
}
