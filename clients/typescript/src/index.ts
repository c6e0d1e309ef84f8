export type { CallOptions } from "./call.js";
export type { ErrorHandler, Lead, Prepare, Term } from "./campaign.js";
export { Client } from "./client.js";
export { type Config, readConfigFromEnvironment, type TlsFiles } from "./config.js";
export type { Elector, ElectorOptions } from "./elector.js";
export { type ErrorCode, MeridianError } from "./errors.js";
export type { Grant } from "./grant.js";
export type { AcquireOptions, Session, SessionOptions } from "./session.js";
export type { LockState, PrefixUpdate } from "./wire.js";
