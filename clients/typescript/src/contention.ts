import { setTimeout as sleep } from "node:timers/promises";
import type { ContentionReport, LockContention } from "./generated/api/meridian/v1/contention_pb.js";
import { MeridianError } from "./errors.js";
import { checkListing, checkRange } from "./validate.js";
import { ListKind, type ListPage, Operation, type RequestFields } from "./wire.js";

export type { ContentionReport, LockContention, TrafficSource } from "./generated/api/meridian/v1/contention_pb.js";

const MAX_INTERVAL_MS = 60_000;
/** How much longer than the interval the owner samples. */
const WINDOW_MARGIN_MS = 5000;

/** Opens a sampling window, waits for intervalMs or until signal aborts, and joins the pages. */
export async function measureContention(
  readPage: (request: RequestFields) => Promise<ListPage | undefined>,
  namespace: string,
  intervalMs: number,
  signal: AbortSignal,
): Promise<ContentionReport> {
  checkListing(namespace, "");
  checkRange("intervalMs", intervalMs, 1, MAX_INTERVAL_MS);
  const readPart = async (contention: { windowMs: number } | { cursor: string }, pageToken = "") => {
    const list = { kind: ListKind.CONTENTION, contention, pageToken };
    const page = await readPage({ operation: Operation.LIST, namespace, list });
    if (!page?.contention) throw new MeridianError("UNKNOWN", "the response has no contention report");
    return { part: page.contention, nextPageToken: page.nextPageToken };
  };
  const { cursor } = (await readPart({ windowMs: intervalMs + WINDOW_MARGIN_MS })).part;
  await sleep(intervalMs, undefined, { signal }).catch(() => signal.throwIfAborted());

  let page = await readPart({ cursor });
  const [report, locksByName] = [page.part, new Map<string, LockContention>()];
  for (; ; page = await readPart({ cursor }, page.nextPageToken)) {
    for (const lock of page.part.locks) {
      const known = locksByName.get(lock.name);
      if (!known) locksByName.set(lock.name, lock);
      else if (lock.maxWaitUs > known.maxWaitUs) known.maxWaitUs = lock.maxWaitUs;
    }
    if (!page.nextPageToken) return { ...report, locks: [...locksByName.values()].sort(compareByQueue) };
  }
}

function compareByQueue(a: LockContention, b: LockContention): number {
  const order =
    b.waiterCount - a.waiterCount ||
    b.totalWaitUs - a.totalWaitUs ||
    b.rejectionCount - a.rejectionCount ||
    b.grantCount - a.grantCount;
  return Number(order) || (a.name < b.name ? -1 : 1);
}
