import { setTimeout as sleep } from "node:timers/promises";
import type { CallOptions } from "./call.js";
import { MeridianError } from "./errors.js";
import type { HistoryRecord } from "./generated/api/meridian/v1/history_pb.js";
import { checkListing, parsePath } from "./validate.js";
import { ListKind, type ListPage, Operation, type RequestFields } from "./wire.js";

export { EndCause, GapCause, type HistoryRecord } from "./generated/api/meridian/v1/history_pb.js";

/** How long a follower waits after a page with the latest event. */
const POLL_INTERVAL_MS = 250;

/** Options of a read of a history. */
export interface HistoryOptions extends CallOptions {
  /** The path is NAMESPACE/PREFIX, where PREFIX may be empty. */
  prefix?: boolean;
  /** A grant is selected if it was held at some time from since to until. A follower selects events by their times. */
  since?: Date;
  until?: Date;
}

/** One step of Client.followHistory. */
export interface HistoryUpdate {
  /** Has each grant without an end at its start, and complete at its end. */
  records: HistoryRecord[];
  /** Continues after records, at any gateway, and after moves and takeovers. */
  cursor: string;
  /** The records end with the latest event. */
  isCurrent: boolean;
}

type ReadPage = (request: RequestFields, options: CallOptions) => Promise<ListPage | undefined>;

/** Returns at least minimum, or 0 without a time. */
function encodeTime(parameter: string, time: Date | undefined, minimum: number): bigint {
  if (time === undefined) return 0n;
  if (Number.isNaN(time.getTime())) throw new MeridianError("INVALID_ARGUMENT", `${parameter} must be a valid Date`);
  return time.getTime() > 0 ? BigInt(time.getTime()) * 1000n : BigInt(minimum);
}

function buildRequest(path: string, options: HistoryOptions, follow: boolean, pageToken: string): RequestFields {
  const { namespace, name } = parsePath(path);
  checkListing(namespace, name);
  if (!options.prefix && name === "") throw new MeridianError("INVALID_ARGUMENT", "name must not be empty");
  const history = {
    name: options.prefix ? "" : name,
    sinceUs: encodeTime("since", options.since, 0),
    untilUs: encodeTime("until", options.until, 1),
    follow,
  };
  const list = { kind: ListKind.HISTORY, prefix: options.prefix ? name : "", pageToken, history };
  return { operation: Operation.LIST, namespace, list };
}

export async function* listHistory(
  readPage: ReadPage,
  path: string,
  options: HistoryOptions,
): AsyncGenerator<HistoryRecord, void> {
  let page: ListPage | undefined;
  do {
    page = await readPage(buildRequest(path, options, false, page?.nextPageToken ?? ""), options);
    if (page) yield* page.history;
  } while (page?.nextPageToken.length);
}

export async function* followHistory(
  readPage: ReadPage,
  path: string,
  cursor: string,
  options: HistoryOptions,
): AsyncGenerator<HistoryUpdate, never> {
  for (let wasCurrent = false; ;) {
    const page = await readPage(buildRequest(path, options, true, cursor), { ...options, waitForAvailability: true });
    const { history: records = [], isCurrent = false } = page ?? {};
    cursor = page?.nextPageToken ?? cursor;
    if (records.length > 0 || (isCurrent && !wasCurrent)) yield { records, cursor, isCurrent };
    wasCurrent = isCurrent;
    if (isCurrent) await sleep(POLL_INTERVAL_MS); // The next read reports an aborted signal.
  }
}
