const SLICE_INTERVAL_MS = 100;
const MIN_SLICE_SIZE = 32;
const SLICE_COUNT = 16;

export interface RepeatableWaiter {
  transmit(): void;
  isUnanswered(): boolean;
}

/**
 * Repeats a namespace session's waiters after a lost notification. It sends them in slices, because a change of leader
 * shows a gap to all sessions at once.
 */
export class GapRepair {
  /** Keeps its order at a further gap, so that frequent gaps starve no waiter. */
  readonly #acquireIds = new Set<bigint>();
  /** Is 0 unless a slice is scheduled. */
  #sliceSize = 0;

  constructor(
    private readonly waiters: ReadonlyMap<bigint, RepeatableWaiter>,
    private readonly isConnected: () => boolean,
  ) {}

  /** Sends nothing during this frame, because flow control would delay the answers to its offers. */
  recordGap(): void {
    if (this.#sliceSize === 0) queueMicrotask(() => this.#repeatWaiters());
    for (const acquireId of this.waiters.keys()) this.#acquireIds.add(acquireId);
    this.#sliceSize = Math.max(MIN_SLICE_SIZE, Math.floor(this.#acquireIds.size / SLICE_COUNT));
  }

  removeWaiter(acquireId: bigint): void {
    this.#acquireIds.delete(acquireId);
  }

  #repeatWaiters(lastRepeated?: RepeatableWaiter): void {
    if (!this.isConnected()) this.#acquireIds.clear(); // A new connection sends all waiters.
    const awaited = lastRepeated?.isUnanswered() ? lastRepeated : this.#sendSlice();
    if (awaited) setTimeout(() => this.#repeatWaiters(awaited), SLICE_INTERVAL_MS).unref();
    else this.#sliceSize = 0;
  }

  /** Returns the last waiter of the slice if that is full. */
  #sendSlice(): RepeatableWaiter | undefined {
    let count = 0;
    for (const acquireId of this.#acquireIds) {
      this.removeWaiter(acquireId);
      const waiter = this.waiters.get(acquireId);
      waiter?.transmit();
      if (waiter && ++count === this.#sliceSize) return waiter;
    }
    return undefined;
  }
}
