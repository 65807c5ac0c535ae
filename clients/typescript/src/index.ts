export { Client } from "./client.js";
export type { Decider, Decision, DecideOptions, Outcome } from "./decide.js";
export { TagstoreError, type ErrorCode } from "./error.js";
export type { Fold, FoldDefinition, FoldedEvent, FoldItem } from "./fold.js";
export type { CommandOptions, DeciderHandle, RegisterOptions } from "./handle.js";
export type { CommandDecider, States } from "./rules.js";
export type { InitialState, StateDefinition } from "./state.js";
export { checkDecider, type DeciderSample } from "./testing.js";
export type * from "./types.js";
