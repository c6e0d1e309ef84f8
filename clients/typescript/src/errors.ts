import { ErrorReason, type Response, Status } from "./wire.js";

const STATUS_CODES = [
  "LOCKED",
  "NOT_HELD",
  "UNAVAILABLE",
  "RESOURCE_EXHAUSTED",
  "INVALID_ARGUMENT",
  "NOT_FOUND",
  "PERMISSION_DENIED",
  "FAILED_PRECONDITION",
] as const;

/** The class of an error. UNKNOWN is a status from a later protocol revision. */
export type ErrorCode =
  (typeof STATUS_CODES)[number] | "LOCK_LOST" | "CLOSED" | "HANDOVER" | "SHUTDOWN_TIMEOUT" | "STALE_TOKEN" | "UNKNOWN";

/** Every failure other than an abort, which rejects with the signal's reason. */
export class MeridianError extends Error {
  override readonly name = "MeridianError";

  constructor(
    readonly code: ErrorCode,
    detail: string,
    /** The delay that the server suggests before a retry, or 0. */
    readonly retryAfterMs = 0,
  ) {
    super(detail ? `${code}: ${detail}` : code);
  }
}

/** Converts a response whose status is not OK. */
export function createResponseError(response: Response): MeridianError {
  const code = STATUS_CODES.find((name) => Status[name] === response.status) ?? "UNKNOWN";
  return new MeridianError(code, response.message, response.retryAfterMs);
}

/** Reads the message only for a server of release 0.6.0, which sets no reason. */
export function getErrorReason({ reason, status, message }: Response): ErrorReason {
  if (reason !== ErrorReason.UNSPECIFIED) return reason;
  if (status === Status.PERMISSION_DENIED && message.includes("was opened by another identity"))
    return ErrorReason.FOREIGN_SESSION;
  if (status === Status.INVALID_ARGUMENT && message.includes("exceeds the delegation duration"))
    return ErrorReason.TTL_TOO_LONG;
  return reason;
}
