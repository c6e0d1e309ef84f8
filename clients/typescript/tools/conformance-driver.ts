// Executes the commands of test/conformance/command, one JSON object per line of standard input.

import { EventEmitter, on, once } from "node:events";
import { createInterface } from "node:readline";
import {
  Client,
  type Elector,
  type Grant,
  type LockState,
  MeridianError,
  readConfigFromEnvironment,
  type Session,
  type Term,
} from "../src/index.js";

interface Command {
  id: number;
  operation: keyof typeof operations;
  target: number;
  paths: [string, ...string[]];
  text: string;
  token: string;
  durationMs: number;
  releaseOnExit: boolean;
  shared: boolean;
  permits: number;
}

type StartedTerm = Term & { finish(): void };

console.log("{}");
const lookupHost = (host: string) =>
  new Promise<string[]>((resolve) => {
    if (host !== "hanging.test") resolve(process.env.CONFORMANCE_HOST_ADDRESSES?.split(",") ?? []);
  });
const client = await Client.connect({ ...readConfigFromEnvironment(), lookupHost }, { waitForAvailability: true });
const controllers = new Map<number, AbortController>();
/** What each command created, by command ID. */
const objects = new Map<number, unknown>();

/** The terms that readTerm has returned, by command ID. */
const terms = new Map<number, StartedTerm>();

const getElector = ({ target }: Command) =>
  objects.get(target) as { elector: Elector; startedTerms: AsyncIterator<[StartedTerm], never> };
const getSession = ({ target }: Command) => objects.get(target) as Session;
const getGrant = ({ target }: Command) => objects.get(target) as Grant;
const getWatch = ({ target }: Command) => objects.get(target) as ReturnType<Client["watch"]>;
const getPrefixWatch = ({ target }: Command) => objects.get(target) as ReturnType<Client["watchPrefix"]>;
const getMode = ({ shared, permits }: Command) => ({ shared, permits: permits || undefined });
const describeState = ({ token, value, label, stale, holderCount }: LockState) => ({
  token: String(token),
  text: Buffer.from(value).toString(),
  label,
  stale,
  holderCount,
});

function storeGrant({ id }: Command, grant: Grant) {
  objects.set(id, grant);
  return { token: String(grant.token), slot: grant.slot };
}

const operations = {
  createSession: ({ id, durationMs, text, releaseOnExit }: Command) =>
    void objects.set(
      id,
      client.createSession({ ttlMs: durationMs, label: text, ...(releaseOnExit && { releaseOnExit }) }),
    ),
  closeSession: (command: Command) => getSession(command).close(),
  acquire: async (command: Command, signal: AbortSignal) =>
    storeGrant(
      command,
      await getSession(command).acquire(command.paths, { signal, minHoldMs: command.durationMs, ...getMode(command) }),
    ),
  tryAcquire: async (command: Command, signal: AbortSignal) =>
    storeGrant(
      command,
      await getSession(command).tryAcquire(command.paths, {
        signal,
        minHoldMs: command.durationMs,
        ...getMode(command),
      }),
    ),
  campaign: async (command: Command, signal: AbortSignal) =>
    storeGrant(command, await getSession(command).campaign(command.paths[0], command.text, { signal })),
  cancel: ({ target }: Command) => controllers.get(target)?.abort(),
  release: (command: Command) => getGrant(command).release({ successor: command.text }),
  proclaim: (command: Command) => getGrant(command).proclaim(command.text),
  getRemaining: (command: Command) => ({ durationMs: Math.ceil(getGrant(command).getRemainingMs()) }),
  waitForEnd: async (command: Command) => {
    const { signal } = terms.get(command.target) ?? getGrant(command);
    if (!signal.aborted) await once(signal, "abort");
    signal.throwIfAborted();
  },
  get: async ({ paths }: Command, signal: AbortSignal) => describeState(await client.get(paths[0], { signal })),
  validateToken: async (command: Command, signal: AbortSignal) => ({
    durationMs: Math.ceil(
      await client.validateToken(command.paths[0], BigInt(command.token), { signal, ...getMode(command) }),
    ),
  }),
  watch: ({ id, paths }: Command, signal: AbortSignal) => void objects.set(id, client.watch(paths[0], { signal })),
  readWatch: async (command: Command) => describeState((await getWatch(command).next()).value),
  watchPrefix: ({ id, paths }: Command, signal: AbortSignal) =>
    void objects.set(id, client.watchPrefix(paths[0], { signal })),
  readPrefix: async (command: Command) => {
    const { restart, locks, complete, stale } = (await getPrefixWatch(command).next()).value;
    const states = locks.map(({ name, token }) => `${name}=${token}`);
    return { text: [restart && "restart", ...states, complete && "complete"].filter(Boolean).join(), stale };
  },
  startElector: ({ id, paths: [set, ...elections], text, durationMs, releaseOnExit }: Command) => {
    const events = new EventEmitter();
    const lead = (term: Term) => new Promise<void>((finish) => events.emit("term", { ...term, finish }));
    const options = { set, elections, label: text, ttlMs: durationMs, shutdownTimeoutMs: durationMs, lead };
    const elector = client.startElector({ ...options, ...(releaseOnExit && { releaseOnExit }) });
    elector.ended.catch(() => undefined); // closeElector reports it.
    objects.set(id, { elector, startedTerms: on(events, "term") });
  },
  setElections: (command: Command) => getElector(command).elector.setElections(command.paths),
  closeElector: (command: Command) => getElector(command).elector.close(),
  readTerm: async (command: Command) => {
    const [term] = (await getElector(command).startedTerms.next()).value;
    terms.set(command.id, term);
    return { ...storeGrant(command, term.grant), text: term.election };
  },
  finishTerm: ({ target }: Command) => terms.get(target)?.finish(),
};

async function executeCommand(command: Command): Promise<void> {
  const controller = new AbortController();
  controllers.set(command.id, controller);
  const result = { id: command.id, error: "" };
  try {
    Object.assign(result, await operations[command.operation](command, controller.signal));
  } catch (error) {
    if (error instanceof MeridianError) result.error = error.code;
    else result.error = (error as Error).name === "AbortError" ? "CANCELED" : String(error);
  }
  console.log(JSON.stringify(result));
}

for await (const line of createInterface({ input: process.stdin })) void executeCommand(JSON.parse(line) as Command);
await client.close();
