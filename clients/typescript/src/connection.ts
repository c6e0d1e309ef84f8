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
const SUSPECT_TICKS = 3;
const DISCONNECT_TICKS = 33;

interface ConnectionEvents {
  /** A PING was answered. */
  pong: [];
  response: [Response];
  /** A PING is overdue. */
  suspect: [];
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

  constructor(
    readonly endpoint: string,
    private readonly socket: Socket,
  ) {
    super();
    let cause = new Error("the connection was closed");
    const ticker = setInterval(() => this.#checkLiveness(), TICK_MS);
    socket.setNoDelay();
    socket.on("data", (chunk: Buffer) => this.#handleChunk(chunk));
    socket.on("error", (error) => (cause = error));
    socket.on("close", () => {
      clearInterval(ticker);
      this.emit("close", new Error(`${endpoint}: ${cause.message}`));
    });
    socket.write(PREFACE);
    this.#sendPing();
  }

  get isSuspect(): boolean {
    return this.#silentTicks >= SUSPECT_TICKS;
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

  #handleChunk(chunk: Buffer): void {
    this.#hasInput = true;
    this.#silentTicks = 0;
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
    if (++this.#idleTicks >= IDLE_PING_TICKS || this.#silentTicks === 1) this.#sendPing();
    if (this.#silentTicks === SUSPECT_TICKS) this.emit("suspect");
    if (this.#silentTicks === DISCONNECT_TICKS) {
      this.socket.destroy(new Error(`no response for ${DISCONNECT_TICKS * TICK_MS} ms`));
    }
  }
}
