import { Call, type CallOptions } from "./call.js";
import type { Channel } from "./channel.js";
import { createResponseError } from "./errors.js";
import { Operation, type RequestFields, type Response, Status } from "./wire.js";

/** A successful response, and the send time of its request. */
export interface Reply {
  response: Response;
  sentAt: number;
}

/** A request that needs no session: a read, or a watch. It stores only the latest reply. */
export class Query {
  readonly #call: Call;
  readonly #handleAbort = () => this.fail(this.options.signal?.reason);
  #isEstablished: boolean;
  #revision = 0n;
  #latest: Reply | undefined;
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
    this.#isEstablished = Boolean(request.prefixPoll?.cursor);
    activeQueries.add(this);
    options.signal?.addEventListener("abort", this.#handleAbort);
    this.#call = new Call(channel, {
      buildRequest: () => request,
      handleResponse: (response, sentAt) => this.#handleResponse(response, sentAt),
      handleUnavailable: (error, areSessionsLost) => {
        if (this.#isEstablished ? areSessionsLost : !options.waitForAvailability) this.fail(error);
      },
      cancel: (error) => this.fail(error),
      handleSuperseded: (watchId) => {
        if (request.operation === Operation.WATCH) channel.sendRequest({ operation: Operation.UNWATCH, watchId });
      },
    });
    this.#call.transmit();
  }

  /** Waits for a reply that has not been taken. Revisions never decrease. */
  async takeReply(): Promise<Reply> {
    for (;;) {
      if (this.#failure) throw this.#failure.reason;
      const reply = this.#latest;
      this.#latest = undefined;
      if (reply) return reply;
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
    const revision = response.state?.revision ?? 0n;
    if (response.status !== Status.OK) {
      this.fail(createResponseError(response));
    } else if (revision >= this.#revision) {
      this.#isEstablished = true;
      this.#revision = revision;
      this.#latest = { response, sentAt };
      this.#notifyReader?.();
    }
  }
}
