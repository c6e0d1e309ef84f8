import { EventEmitter } from "node:events";
import type { Socket } from "node:net";
import type { GatewayAddress } from "./addresses.js";
import { createResponseError } from "./errors.js";
import { FrameReader, FrameWriter, PREFACE } from "./framing.js";
import { LivenessMonitor } from "./liveness.js";
import { Operation, type RequestFields, type Response, Status } from "./wire.js";

/** The ID of every PING. Other requests have higher IDs. */
export const PING_ID = 1n;

interface ConnectionEvents {
  /** The first PING was answered, or that of an activation. */
  pong: [];
  /** The gateway has answered that this is a standby. */
  standby: [pong: Response];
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
  /** The answer to the first PING had gateway_degraded. */
  isDegraded = false;
  region = "";
  /** 0 if the gateway reports none. */
  identityHash = 0n;
  /** 0 if the gateway accepts no standbys. */
  standbySpreadMs = 0;
  /** Returns whether a standby could replace the connection. */
  hasReadyStandby = (): boolean => false;
  #role: "active" | "standby" | "activating" = "active";
  /** The latest position that a response has reported. It dates each attach. */
  directoryPosition = { directoryLogId: 0n, directoryIndex: 0n };
  /** Set once the first PING is answered. */
  #liveness: LivenessMonitor | undefined;
  /** Counts the PINGs with PING_ID, which are answered in order. */
  #unansweredPingCount = 0;
  /** pingCount counts the unanswered PINGs up to and including that of the probe. */
  #probe: { pingCount: number; onAnswer: () => void } | undefined;

  constructor(
    readonly socket: Socket,
    readonly address: GatewayAddress,
  ) {
    super();
    let cause = new Error("the connection was closed");
    socket.on("data", (chunk: Buffer) => this.#handleChunk(chunk));
    socket.on("error", (error) => (cause = error));
    socket.on("close", () => {
      this.#liveness?.stop();
      this.emit("close", cause);
    });
    socket.write(PREFACE);
    this.#sendPing();
  }

  get isSuspect(): boolean {
    return this.#liveness?.isSuspect ?? false;
  }

  get isClosed(): boolean {
    return this.socket.destroyed;
  }

  sendRequest(request: RequestFields): void {
    this.#liveness?.recordRequest();
    this.#writer.addRequest(request);
  }

  /** Makes the connection a standby, or keeps it one. */
  sendStandbyPing(): void {
    this.#liveness?.stop();
    [this.#liveness, this.#role] = [undefined, "standby"];
    this.sendRequest({ id: PING_ID, operation: Operation.PING, standby: true });
  }

  /** Sends a PING, and calls onAnswer at the answer to that PING. */
  sendProbe(onAnswer: () => void): void {
    this.#sendPing();
    this.#probe = { pingCount: this.#unansweredPingCount, onAnswer };
  }

  sendActivation(): void {
    this.#role = "activating";
    this.#sendPing();
  }

  close(): void {
    this.socket.destroy();
  }

  #recordPong(): void {
    this.#unansweredPingCount = Math.max(this.#unansweredPingCount - 1, 0);
    if (this.#probe && --this.#probe.pingCount === 0) this.#probe.onAnswer();
  }

  #sendPing(): void {
    this.#unansweredPingCount++;
    this.sendRequest({ id: PING_ID, operation: Operation.PING });
  }

  #handleChunk(chunk: Buffer): void {
    this.#liveness?.recordInput();
    let responses: Response[] = [];
    try {
      responses = this.#reader.decodeChunk(chunk);
    } catch (error) {
      this.socket.destroy(error as Error);
    }
    for (const response of responses) {
      const { directoryLogId, directoryIndex } = response;
      if (directoryIndex !== 0n) this.directoryPosition = { directoryLogId, directoryIndex };
      const isOk = response.status === Status.OK;
      if (this.#role !== "active") {
        this.#handleStandbyResponse(response);
      } else if (!isOk && (response.id === 0n || !this.#liveness)) {
        this.socket.destroy(createResponseError(response));
      } else if (this.#liveness) {
        this.#liveness.recordResponse(response.id, isOk && response.id === PING_ID);
        if (response.id === PING_ID) this.#recordPong();
        this.emit("response", response);
      } else {
        this.#finishHandshake(response);
      }
    }
  }

  /** Before the first response with standby set, the rest of the connection's earlier use may arrive. */
  #handleStandbyResponse(response: Response): void {
    if (response.id > PING_ID) return;
    if (response.status !== Status.OK) {
      this.close();
    } else if (response.standby) {
      this.emit("standby", response);
    } else if (this.#role === "activating" && response.id === PING_ID) {
      this.#finishHandshake(response);
    }
  }

  #finishHandshake(pong: Response): void {
    this.#role = "active";
    this.#unansweredPingCount = 0;
    this.standbySpreadMs = pong.standbySpreadMs;
    this.isDegraded = pong.gatewayDegraded;
    this.region = pong.message;
    this.identityHash = pong.identityHash;
    this.#liveness = new LivenessMonitor({
      sendPing: () => this.#sendPing(),
      hasReadyStandby: () => this.hasReadyStandby(),
      handleSuspectChange: () => this.emit(this.isSuspect ? "suspect" : "recover"),
      close: (cause) => this.socket.destroy(cause),
    });
    this.emit("pong");
  }
}
