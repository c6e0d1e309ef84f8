// The gateway validates every request. These checks cover only what it could not answer: a value that cannot be
// encoded, or that is large enough to cost the connection. They also cover the names of an acquisition, whose CANCEL
// would be rejected and repeated indefinitely.

import { MeridianError } from "./errors.js";

const MAX_NAMESPACE_SIZE = 63;
const MAX_NAME_SIZE = 512;
const MAX_LABEL_SIZE = 128;
const MAX_VALUE_SIZE = 4096;
const MAX_LOCKS_PER_ACQUISITION = 32;
export const MAX_PERMITS = 10_000;
export const MAX_TOKEN = 2n ** 63n - 1n;
const MAX_ELECTIONS = 16_384;
const MAX_ELECTION_LIST_SIZE = 768 * 1024;

/** The request fields that name one or more locks. */
export interface LockNames {
  namespace: string;
  name: string;
  additionalNames?: string[];
}

/** The mode of a grant, which is exclusive by default. */
export interface ModeOptions {
  /** The locks are shared with other such acquisitions, and with no other. */
  shared?: boolean;
  /**
   * The grant is one of this many permits of one lock, from 1 to 10,000. An acquisition rejects with FAILED_PRECONDITION
   * while a holder or waiter has another number.
   */
  permits?: number;
}

/** The request fields of a mode. */
export type Mode = Required<ModeOptions>;

export function parseMode({ shared = false, permits }: ModeOptions, names: LockNames): Mode {
  if (typeof shared !== "boolean")
    throw new MeridianError("INVALID_ARGUMENT", `shared (${String(shared)}) must be a boolean`);
  if (permits === undefined) return { shared, permits: 0 };
  checkRange("permits", permits, 1, MAX_PERMITS);
  if (shared) throw new MeridianError("INVALID_ARGUMENT", `shared must not be set with permits (${permits})`);
  if (names.additionalNames?.length) {
    throw new MeridianError("INVALID_ARGUMENT", `a permit must have one path, not ${names.additionalNames.length + 1}`);
  }
  if (typeof permits !== "number")
    throw new MeridianError("INVALID_ARGUMENT", `permits (${String(permits)}) must be a number`);
  return { shared, permits };
}

/** Throws INVALID_ARGUMENT unless value is an integer from minimum to maximum. */
export function checkRange(parameter: string, value: number | bigint, minimum: number, maximum: number | bigint): void {
  if (!Number.isInteger(Number(value)) || value < minimum || value > maximum) {
    throw new MeridianError(
      "INVALID_ARGUMENT",
      `${parameter} (${value}) must be an integer from ${minimum} to ${maximum}`,
    );
  }
}

function checkText(parameter: string, text: string, maxSize: number): string {
  checkRange(`${parameter} size in bytes`, Buffer.byteLength(text), 0, maxSize);
  // UTF-8 encoding would replace it, and so give distinct strings the same encoding.
  if (/\p{Surrogate}/u.test(text)) {
    throw new MeridianError(
      "INVALID_ARGUMENT",
      `${parameter} ${JSON.stringify(text)} must not contain a lone surrogate`,
    );
  }
  return text;
}

/** Returns label if it can be sent. */
export function checkLabel(label: string): string {
  return checkText("label", label, MAX_LABEL_SIZE);
}

/** Returns a copy of value, so that a retry sends the same bytes. A string is encoded as UTF-8. */
export function encodeValue(value: string | Uint8Array): Uint8Array {
  checkRange("value size in bytes", Buffer.byteLength(value), 0, MAX_VALUE_SIZE);
  return Buffer.from(value);
}

/** Splits "namespace/name" at its first slash. */
export function parsePath(path: string): LockNames {
  const index = path.indexOf("/");
  if (index < 0) {
    throw new MeridianError(
      "INVALID_ARGUMENT",
      `path ${JSON.stringify(path.slice(0, 80))} must have the form NAMESPACE/NAME`,
    );
  }
  return {
    namespace: checkText("namespace", path.slice(0, index), MAX_NAMESPACE_SIZE),
    name: checkText("name", path.slice(index + 1), MAX_NAME_SIZE),
  };
}

/** Throws INVALID_ARGUMENT unless the arguments of a listing can be sent. */
export function checkListing(namespace: string, prefix: string): void {
  checkText("namespace", namespace, MAX_NAMESPACE_SIZE);
  checkText("prefix", prefix, MAX_NAME_SIZE);
}

function checkName(parameter: string, name: string): void {
  if (/^$|\p{Control}/u.test(name)) {
    const detail = `${parameter} ${JSON.stringify(name)} must not be empty or contain control characters`;
    throw new MeridianError("INVALID_ARGUMENT", detail);
  }
}

function parseLockPath(path: string): LockNames {
  const names = parsePath(path);
  checkName("name", names.name);
  return names;
}

/** Parses the paths of one acquisition, which must share a namespace. */
export function parsePaths(paths: string | readonly string[]): LockNames {
  if (typeof paths === "string") return parseLockPath(paths);
  checkRange("path count", paths.length, 1, MAX_LOCKS_PER_ACQUISITION);
  const [first, ...others] = paths.map(parseLockPath) as [LockNames, ...LockNames[]];
  const mismatch = others.find((other) => other.namespace !== first.namespace);
  if (mismatch) {
    throw new MeridianError(
      "INVALID_ARGUMENT",
      `paths must be in one namespace, not ${JSON.stringify([first.namespace, mismatch.namespace])}`,
    );
  }
  if (new Set(paths).size < paths.length)
    throw new MeridianError("INVALID_ARGUMENT", `paths ${JSON.stringify(paths)} must be distinct`);
  return { ...first, additionalNames: others.map((other) => other.name) };
}

/** Returns the distinct elections in byte order. A list that the gateway rejected would end its elector. */
export function sortElections(setName: string, elections: readonly string[]): string[] {
  if (typeof elections === "string") throw new MeridianError("INVALID_ARGUMENT", "elections must be an array of names");
  const encoded = [...new Set(elections)].map((election) => {
    checkText("election", election, MAX_NAME_SIZE - Buffer.byteLength(setName) - 1);
    checkName("election", election);
    return Buffer.from(election);
  });
  checkRange("election count", encoded.length, 0, MAX_ELECTIONS);
  checkRange("size of the elections in bytes", Buffer.concat(encoded).length, 0, MAX_ELECTION_LIST_SIZE);
  return encoded.sort((a, b) => a.compare(b)).map(String);
}
