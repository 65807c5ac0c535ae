export { Client } from "./client.js";
export type { Decider, Decision, DecideOptions, Outcome } from "./decide.js";
export { TagstoreError, type ErrorCode } from "./error.js";
export type { CommandOptions, DeciderHandle, RegisterOptions } from "./handle.js";
export type { CommandDecider, Fold, FoldDefinition, FoldedEvent, FoldItem, States } from "./rules.js";
export type * from "./types.js";
