import { EventEmitter } from "node:events";
import type { Socket } from "node:net";
import { createResponseError } from "./errors.js";
import { FrameReader, FrameWriter, PREFACE } from "./framing.js";
import { Operation, type RequestFields, type Response, Status } from "./wire.js";

/** The ID of every PING. Other requests have higher IDs. */
export const PING_ID = 1n;

// Timeouts count ticks instead of elapsed time, so a pause of this process is not attributed to the gateway.
const TICK_MS = 150;
const IDLE_PING_TICKS = 13;
/** How long a PING may be unanswered. After a slow answer, the gateway gets twice its delay for BUSY_TICKS. */
const MIN_PROBE_TICKS = 2;
const MAX_PROBE_TICKS = 13;
const BUSY_TICKS = 33;
const DISCONNECT_TICKS = 35;

interface ConnectionEvents {
  /** A PING was answered. */
  pong: [];
  response: [Response];
  /** A PING is overdue. */
  suspect: [];
  /** A suspect connection has input. */
  recover: [];
  close: [cause: Error];
}

/** One socket to a gateway, with its liveness checks. */
export class Connection extends EventEmitter<ConnectionEvents> {
  readonly #reader = new FrameReader();
  readonly #writer = new FrameWriter((frame) => this.socket.write(frame));
  /** Estimates the responses due. A PING's response resets it, because some requests are never answered. */
  #unansweredCount = 0;
  #hasInput = false;
  #silentTicks = 0;
  #idleTicks = 0;
  #probeTicks = MIN_PROBE_TICKS;
  #remainingBusyTicks = 0;
  #isEstablished = false;

  /** isLocal is true for a host agent. */
  constructor(
    private readonly socket: Socket,
    readonly isLocal: boolean,
  ) {
    super();
    let cause = new Error("the connection was closed");
    const ticker = setInterval(() => this.#checkLiveness(), TICK_MS);
    socket.on("data", (chunk: Buffer) => this.#handleChunk(chunk));
    socket.on("error", (error) => (cause = error));
    socket.on("close", () => {
      clearInterval(ticker);
      this.emit("close", cause);
    });
    socket.write(PREFACE);
    this.#sendPing();
  }

  get isSuspect(): boolean {
    return this.#silentTicks > this.#probeTicks;
  }

  sendRequest(request: RequestFields): void {
    this.#idleTicks = 0;
    this.#unansweredCount++;
    this.#writer.addRequest(request);
  }

  close(): void {
    this.socket.destroy();
  }

  #sendPing(): void {
    this.sendRequest({ id: PING_ID, operation: Operation.PING });
  }

  #recordInput(): void {
    if (this.isSuspect) this.emit("recover");
    if (this.#isEstablished && 2 * this.#silentTicks > MIN_PROBE_TICKS) {
      this.#probeTicks = Math.min(2 * this.#silentTicks, MAX_PROBE_TICKS);
      this.#remainingBusyTicks = BUSY_TICKS;
    }
    this.#hasInput = true;
    this.#silentTicks = 0;
  }

  #handleChunk(chunk: Buffer): void {
    this.#recordInput();
    let responses: Response[] = [];
    try {
      responses = this.#reader.decodeChunk(chunk);
    } catch (error) {
      this.socket.destroy(error as Error);
    }
    for (const response of responses) {
      if (response.id <= PING_ID && response.status !== Status.OK) {
        this.socket.destroy(createResponseError(response));
      } else if (response.id === PING_ID) {
        this.#unansweredCount = 0;
        this.#isEstablished = true;
        this.emit("pong");
      } else {
        if (response.id !== 0n && this.#unansweredCount > 0) this.#unansweredCount--;
        this.emit("response", response);
      }
    }
  }

  #checkLiveness(): void {
    if (!this.#hasInput && this.#unansweredCount > 0) this.#silentTicks++;
    this.#hasInput = false;
    if (--this.#remainingBusyTicks <= 0 && this.#silentTicks === 0) this.#probeTicks = MIN_PROBE_TICKS;
    if (++this.#idleTicks >= IDLE_PING_TICKS || this.#silentTicks === 1) this.#sendPing();
    if (this.#silentTicks === this.#probeTicks + 1) this.emit("suspect");
    if (this.#silentTicks === DISCONNECT_TICKS) {
      this.socket.destroy(new Error(`no response for ${DISCONNECT_TICKS * TICK_MS} ms`));
    }
  }
}
