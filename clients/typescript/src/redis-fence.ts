/** Fences Lua scripts on Redis and Valkey, with the same marks as the Go, Java and Python fences. */

import { parseClaim, type Claim } from "./claim.js";
import { MeridianError } from "./errors.js";
import { CHECK_SCRIPT } from "./redis-fence-script.js";

const KEY_PREFIX = "meridian:fence:";
const REJECTION_CODES = ["STALE_TOKEN", "INVALID_ARGUMENT", "FAILED_PRECONDITION"] as const;

/** Sends EVAL through any Redis library, and rejects with the server's error. */
export type Evaluate = (script: string, keys: string[], args: string[]) => Promise<unknown>;

/** A script cannot run CONFIG, so the fence needs a second function to find out whether a crash loses marks. */
export type RedisFenceOptions =
  /** Sends CONFIG GET, and resolves to the values by name, or to a list of alternating names and values. */
  | { readConfig: (pattern: string) => Promise<object> }
  /** Accepts a server that can lose marks. After a loss, a stale holder passes until its successor calls again. */
  | { allowMarkLoss: true };

/** Its calls reject with FAILED_PRECONDITION if the server can lose marks in a crash, a failover or a flush. */
export class RedisFence {
  readonly #evaluate: Evaluate;
  readonly #readConfig: ((pattern: string) => Promise<object>) | undefined;

  constructor(evaluate: Evaluate, options: RedisFenceOptions) {
    const { readConfig, allowMarkLoss } = { readConfig: undefined, allowMarkLoss: false, ...options };
    if (typeof readConfig === "function" ? allowMarkLoss : (allowMarkLoss as unknown) !== true) {
      const detail = "options must have either readConfig, with which the fence reads appendfsync, or allowMarkLoss";
      throw new MeridianError("INVALID_ARGUMENT", detail);
    }
    this.#evaluate = evaluate;
    this.#readConfig = readConfig;
  }

  /**
   * Raises the marks of locks to token and runs script, as one atomic step. If token is below one of the marks, it
   * changes nothing and rejects with STALE_TOKEN.
   *
   * script is Lua source without a shebang line, and finds keys in KEYS and args in ARGV. The call resolves to its
   * result. The marks stay raised if it fails.
   *
   * token is a grant or a Claim of any mode, or the token of an exclusive grant.
   */
  async runScript(
    locks: string | readonly string[],
    token: bigint | Claim,
    script: string,
    { keys = [], args = [] }: { keys?: readonly string[]; args?: readonly string[] } = {},
  ): Promise<unknown> {
    const claim = parseClaim(token);
    const markKeys = [locks].flat().map((lock) => {
      if (typeof lock !== "string") {
        throw new MeridianError("INVALID_ARGUMENT", `lock (${String(lock)}) must be a string`);
      }
      return KEY_PREFIX + lock;
    });
    try {
      const allArgs = [
        ...args,
        ...[claim.token, Number(claim.shared), claim.permits, claim.slot, markKeys.length].map(String),
      ];
      return await this.#evaluateWithSettings(CHECK_SCRIPT + script, [...keys, ...markKeys], allArgs);
    } catch (error) {
      const message = error instanceof Error ? error.message : "";
      const code = REJECTION_CODES.find((name) => message.startsWith(`MERIDIAN_${name} `));
      throw code ? new MeridianError(code, message.slice(message.indexOf(" ") + 1)) : error;
    }
  }

  /**
   * Raises the marks of locks to token, or rejects with STALE_TOKEN. Afterwards no fenced script of an earlier
   * conflicting grant runs. A new holder calls it before its first read.
   */
  async advanceMark(locks: string | readonly string[], token: bigint | Claim): Promise<void> {
    if (Number(await this.runScript(locks, token, "return 1")) !== 1) {
      throw new MeridianError("INVALID_ARGUMENT", "evaluate must resolve to the script's result, not queue the script");
    }
  }

  /** Appends the argument sync_settings of CHECK_SCRIPT, which asks for it before it changes anything. */
  async #evaluateWithSettings(script: string, keys: string[], args: string[]): Promise<unknown> {
    if (!this.#readConfig) return this.#evaluate(script, keys, [...args, "allow-mark-loss"]);
    try {
      return await this.#evaluate(script, keys, [...args, "unknown"]);
    } catch (error) {
      if (!(error instanceof Error && error.message.startsWith("MERIDIAN_UNKNOWN_SETTINGS "))) throw error;
    }
    const settings = await this.#readConfig("*appendfsync*");
    const fields: unknown[] = Array.isArray(settings) ? settings : Object.entries(settings).flat();
    return this.#evaluate(script, keys, [...args, fields.join(" ")]);
  }
}
