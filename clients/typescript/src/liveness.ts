// Timeouts count ticks instead of elapsed time, so a pause of this process is not attributed to the gateway.
const TICK_MS = 50;
const PING_TICKS = 2;
/** How long a PING may be unanswered. After a slow answer, the gateway gets twice its delay for BUSY_DURATION_MS. */
const MIN_TIMEOUT_TICKS = 3;
/** Replaces MIN_TIMEOUT_TICKS for the activation of a standby, which costs no handshake. */
const STANDBY_TIMEOUT_TICKS = 1;
/** After such an activation has started, a dial still waits for the rest of MIN_TIMEOUT_TICKS. */
export const DIAL_DELAY_MS = (MIN_TIMEOUT_TICKS - STANDBY_TIMEOUT_TICKS) * TICK_MS;
const MAX_TIMEOUT_TICKS = 40;
const SUSPECT_TICKS = 80;
/** How long pushed input can replace the answer to a request. A PING is sent after half of it. */
const ANSWER_TIMEOUT_TICKS = 60;
const BUSY_DURATION_MS = 5000;
const IDLE_PING_INTERVAL_MS = 2000;

interface LivenessHandlers {
  sendPing(): void;
  hasReadyStandby(): boolean;
  handleSuspectChange(): void;
  close(cause: Error): void;
}

/** Pings a connection, and marks it suspect while an answer is overdue. It ticks only while a response is due. */
export class LivenessMonitor {
  isSuspect = false;
  /** Estimates the responses due. */
  #unansweredCount = 0;
  #unresponsiveTicks = 0;
  #ticksSinceRequest = 0;
  #maxAnsweredId = 0n;
  /** Counts from the first input after the last answer. It is -1 until then. */
  #pushedTicks = -1;
  #timeoutTicks = MIN_TIMEOUT_TICKS;
  #busyUntil = 0;
  #isIdle = true;
  #timer: NodeJS.Timeout | undefined;

  constructor(private readonly handlers: LivenessHandlers) {
    this.#startIdleTimer();
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#isIdle = false;
  }

  recordRequest(): void {
    this.#unansweredCount++;
    this.#ticksSinceRequest = 0;
    if (!this.#isIdle) return;
    this.stop();
    this.#timer = setTimeout(() => this.#handleTick(), TICK_MS);
  }

  /** The answer to a PING covers the earlier requests, because some are never answered. */
  recordResponse(id: bigint, isPong: boolean): void {
    if (!isPong && id <= this.#maxAnsweredId) {
      this.#pushedTicks = Math.max(this.#pushedTicks, 0);
      return;
    }
    const wasInputIgnored = this.#pushedTicks >= ANSWER_TIMEOUT_TICKS;
    this.#pushedTicks = -1;
    if (wasInputIgnored) this.#acceptInput();
    if (!isPong) this.#maxAnsweredId = id;
    this.#unansweredCount = isPong ? 0 : Math.max(0, this.#unansweredCount - 1);
  }

  /** A part of a frame is no answer: renewals wait behind that frame, and another gateway may be faster. */
  recordInput(): void {
    this.#pushedTicks = Math.max(this.#pushedTicks, 0);
    if (this.#pushedTicks < ANSWER_TIMEOUT_TICKS) this.#acceptInput();
  }

  #acceptInput(): void {
    const doubledDelayTicks = Math.min(2 * (this.#unresponsiveTicks - PING_TICKS + 1), MAX_TIMEOUT_TICKS);
    if (doubledDelayTicks > MIN_TIMEOUT_TICKS && (doubledDelayTicks >= this.#timeoutTicks || !this.#isBusy())) {
      this.#timeoutTicks = doubledDelayTicks;
      this.#busyUntil = performance.now() + BUSY_DURATION_MS;
    }
    this.#unresponsiveTicks = this.#isIdle ? 0 : -1; // The current tick does not count.
    if (this.isSuspect) this.#setSuspect(false);
  }

  #isBusy(): boolean {
    return performance.now() < this.#busyUntil;
  }

  #setSuspect(isSuspect: boolean): void {
    this.isSuspect = isSuspect;
    this.handlers.handleSuspectChange();
  }

  #startIdleTimer(): void {
    this.#isIdle = true;
    this.#unresponsiveTicks = 0;
    this.#timer = setTimeout(() => this.handlers.sendPing(), IDLE_PING_INTERVAL_MS);
  }

  #handleTick(): void {
    if (this.#unansweredCount === 0) {
      this.#startIdleTimer();
      return;
    }
    this.#timer?.refresh();
    if (this.#pushedTicks >= 0 && ++this.#pushedTicks === ANSWER_TIMEOUT_TICKS / 2) this.handlers.sendPing();
    const isPingDue = ++this.#unresponsiveTicks === PING_TICKS;
    if (isPingDue && !this.#isBusy()) {
      this.#timeoutTicks = this.handlers.hasReadyStandby() ? STANDBY_TIMEOUT_TICKS : MIN_TIMEOUT_TICKS;
    }
    if (isPingDue || ++this.#ticksSinceRequest * TICK_MS >= IDLE_PING_INTERVAL_MS) this.handlers.sendPing();
    const overdueTicks = this.#unresponsiveTicks - PING_TICKS - this.#timeoutTicks;
    if (overdueTicks === 0) this.#setSuspect(true);
    if (overdueTicks === SUSPECT_TICKS) {
      this.handlers.close(new Error(`no response for ${this.#unresponsiveTicks * TICK_MS} ms`));
    }
  }
}
