import { randomInt } from "node:crypto";
import type { Config } from "./config.js";
import { Connection } from "./connection.js";
import { loadSocketFactory } from "./socket.js";

/** How long one endpoint may delay the attempt at the next. */
const DIAL_STAGGER_MS = 500;

/** Tries each of at least one endpoint once, in random order, and returns the first connection that answers a PING. */
export async function dialAnyEndpoint({ endpoints, tls }: Config, signal: AbortSignal): Promise<Connection> {
  const openSocket = await loadSocketFactory(tls);
  signal.throwIfAborted();
  const untried = [...endpoints];
  const attempts = new Set<Connection>();
  const failures: string[] = [];
  let staggerTimer: NodeJS.Timeout | undefined;

  return new Promise((resolve, reject) => {
    function stopAttempts(): void {
      clearTimeout(staggerTimer);
      signal.removeEventListener("abort", reportFailure);
      for (const attempt of attempts) attempt.removeAllListeners().close();
    }

    function reportFailure(): void {
      stopAttempts();
      reject(new Error(failures.join("; ") + (tls ? "" : " (this client has no TLS configuration)")));
    }

    function startAttempt(): void {
      clearTimeout(staggerTimer);
      if (untried.length === 0) return;
      const [endpoint] = untried.splice(randomInt(untried.length), 1) as [string];
      const connection = new Connection(endpoint, openSocket(endpoint));
      attempts.add(connection);
      staggerTimer = setTimeout(startAttempt, DIAL_STAGGER_MS);
      connection.on("pong", () => {
        attempts.delete(connection);
        stopAttempts();
        resolve(connection.removeAllListeners());
      });
      connection.on("close", (cause) => {
        if (failures.push(cause.message) === endpoints.length) reportFailure();
        else startAttempt();
      });
    }

    signal.addEventListener("abort", reportFailure);
    startAttempt();
  });
}
