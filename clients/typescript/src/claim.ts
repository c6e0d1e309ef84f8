import { MeridianError } from "./errors.js";
import { checkRange, MAX_PERMITS, MAX_TOKEN } from "./validate.js";

/**
 * What a holder presents to a resource: the token and the mode of its grant. A Grant is a Claim.
 *
 * Two claims conflict unless both are shared, or both are permits with the same permits and different slots. A fence
 * rejects a claim exactly if it has accepted a conflicting one with a higher token.
 */
export interface Claim {
  readonly token: bigint;
  readonly shared: boolean;
  /** The lock's number of permits, or 0 if the grant is no permit. */
  readonly permits: number;
  readonly slot: number;
}

/** Returns the checked claim of source. A bigint is the token of an exclusive grant. */
export function parseClaim(source: bigint | Claim): Claim {
  const { token, shared, permits, slot } =
    Object(source) === source ? (source as Claim) : { token: source as bigint, shared: false, permits: 0, slot: 0 };
  if (typeof token !== "bigint" || token <= 0n || token > MAX_TOKEN) {
    const detail = `token (${String(token)}) must be a bigint from 1 to ${String(MAX_TOKEN)}; a number rounds it`;
    throw new MeridianError("INVALID_ARGUMENT", detail);
  }
  if (typeof shared !== "boolean") {
    throw new MeridianError("INVALID_ARGUMENT", `shared (${String(shared)}) must be a boolean`);
  }
  checkRange("permits", permits, 0, shared ? 0 : MAX_PERMITS);
  checkRange("slot", slot, 0, Math.max(permits, 1) - 1);
  return { token, shared, permits, slot };
}
