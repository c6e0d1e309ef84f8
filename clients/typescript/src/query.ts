import { Call, type CallOptions } from "./call.js";
import type { Channel } from "./channel.js";
import { createResponseError } from "./errors.js";
import { type RequestFields, type Response, Status } from "./wire.js";

/** A successful response, and the send time of its request. */
export interface Reply {
  response: Response;
  sentAt: number;
}

/** A read, which needs no session. */
export class Query {
  readonly #call: Call;
  readonly #handleAbort = () => this.fail(this.options.signal?.reason);
  #reply: Reply | undefined;
  #failure: { reason: unknown } | undefined;
  #notifyReader: (() => void) | undefined;

  /** Sends request. activeQueries holds the query until finish, which the caller must call. */
  constructor(
    channel: Channel,
    private readonly activeQueries: Set<Query>,
    request: RequestFields,
    private readonly options: CallOptions,
  ) {
    options.signal?.throwIfAborted();
    channel.checkCapacity();
    activeQueries.add(this);
    options.signal?.addEventListener("abort", this.#handleAbort);
    this.#call = new Call(channel, {
      buildRequest: () => request,
      handleResponse: (response, sentAt) => this.#handleResponse(response, sentAt),
      handleUnavailable: (error) => {
        if (!options.waitForAvailability) this.fail(error);
      },
      cancel: (error) => {
        if (!options.waitForAvailability) this.fail(error);
      },
    });
    this.#call.transmit();
  }

  /** Waits for the reply. */
  async takeReply(): Promise<Reply> {
    for (;;) {
      if (this.#failure) throw this.#failure.reason;
      if (this.#reply) return this.#reply;
      await new Promise<void>((resolve) => (this.#notifyReader = resolve));
    }
  }

  finish(): void {
    this.#call.finish();
    this.activeQueries.delete(this);
    this.options.signal?.removeEventListener("abort", this.#handleAbort);
  }

  fail(reason: unknown): void {
    this.finish();
    this.#failure = { reason };
    this.#notifyReader?.();
  }

  #handleResponse(response: Response, sentAt: number): void {
    if (response.status !== Status.OK) {
      this.fail(createResponseError(response));
    } else {
      this.#reply = { response, sentAt };
      this.#notifyReader?.();
    }
  }
}
