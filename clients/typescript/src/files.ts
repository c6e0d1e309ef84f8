import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";

/** After this time the application may have filled the thread pool, so a worker thread reads the file too. */
const THREAD_POOL_TIMEOUT_MS = 100;

/** Without execArgv, it is CommonJS. An error that the worker throws keeps its code. */
const WORKER_SOURCE = `
const { parentPort, workerData } = require("node:worker_threads");
parentPort.postMessage(require("node:fs").readFileSync(workerData, "utf8"));`;

/** Blocks no event loop if the file system stalls, and does not depend on a free thread of Node's pool. */
export async function readTextFile(file: string): Promise<string> {
  const pooledRead = readFile(file, "utf8");
  const finished = new AbortController();
  const workerRead = sleep(THREAD_POOL_TIMEOUT_MS, undefined, { signal: finished.signal })
    .then(() => readInWorker(file))
    .catch((error: unknown) => {
      if ((error as NodeJS.ErrnoException).syscall) throw error;
      return pooledRead; // The worker could not start, or was not needed.
    });
  try {
    return await Promise.race([pooledRead, workerRead]);
  } finally {
    finished.abort();
  }
}

async function readInWorker(file: string): Promise<string> {
  const worker = new Worker(WORKER_SOURCE, { eval: true, execArgv: [], env: {}, workerData: file });
  const [text] = (await once(worker, "message")) as [string];
  return text;
}
