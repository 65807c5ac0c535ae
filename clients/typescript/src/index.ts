export { Client } from "./client.js";
export type { Decider, Decision, DecideOptions, Outcome } from "./decide.js";
export { TagstoreError, type ErrorCode } from "./error.js";
export type * from "./types.js";
