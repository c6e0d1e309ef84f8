import { Campaign, type ErrorHandler, type Lead, type Prepare } from "./campaign.js";
import type { Channel } from "./channel.js";
import { readClock } from "./clock.js";
import { ElectorPoll, type MemberState } from "./elector-poll.js";
import { MeridianError } from "./errors.js";
import type { ElectionAssignment } from "./generated/api/meridian/v1/election_pb.js";
import { Session } from "./session.js";
import { checkRange, encodeValue, type LockNames, parsePath, sortElections } from "./validate.js";

const DEFAULT_SHUTDOWN_TIMEOUT_MS = 20_000;
/** Bounds a shutdown's wait for successors that have nothing to prepare. */
const COLD_SUCCESSOR_TIMEOUT_MS = 3000;
/** Lets one poll report a burst of grants or releases. */
const REPORT_DELAY_MS = 20;
/** How long a failed election is declined. Any longer backoff is the planner's. */
const RESIGNATION_DELAY_MS = 1000;
const MAX_WEIGHT = 1_000_000;
const MAX_INT32 = 2 ** 31 - 1;
const PERMANENT_CODES = ["INVALID_ARGUMENT", "PERMISSION_DENIED", "NOT_FOUND", "CLOSED"];

/** One instance's part in an election set. Exactly one of lead and prepare must be set. */
export interface ElectorOptions {
  /** "namespace/name". Election e is the lock `${set}/${e}`. */
  set: string;
  /** Those that this instance can lead: at most 16,384, in any order. */
  elections: readonly string[];
  /** Names this instance. It should be unique in the set, and the same after a restart. */
  label: string;
  lead?: Lead;
  prepare?: Prepare;
  /** By default, the errors of lead and prepare go to console.error. */
  onError?: ErrorHandler;
  /** This instance's share of the elections, relative to the others: 1 by default. */
  weight?: number;
  /** Only an election's candidates with the highest priority lead it: 0 by default. */
  priority?: number;
  /** Favors the instances in that region over others of equal priority. */
  preferredRegion?: string;
  /** Published with each election that this instance leads. */
  value?: string | Uint8Array;
  /** That of the elector's session. */
  ttlMs?: number;
  /** Bounds the shutdown: 20,000 by default. Successors have half of it to prepare. */
  shutdownTimeoutMs?: number;
  /** That of the elector's session: false by default. See SessionOptions. */
  releaseOnExit?: boolean;
}

/** A member of an election set. It campaigns again after a loss, and waits through outages. */
export class Elector {
  /**
   * Settles once the elector has ended and its callbacks have settled, or rejects with SHUTDOWN_TIMEOUT. It also rejects
   * if the client is closed, the namespace is deleted or the right to it is removed.
   */
  readonly ended: Promise<void>;
  readonly #set: LockNames;
  readonly #value: Uint8Array;
  readonly #prepare: Prepare;
  readonly #poll: ElectorPoll;
  readonly #campaigns = new Map<string, Campaign>();
  readonly #declinedUntil = new Map<string, number>();
  readonly #shutdownTimers: NodeJS.Timeout[] = [];
  #state: "active" | "leaving" | "stopping" | "closing" = "active";
  #isInPreferredRegion = false;
  #failure: MeridianError | undefined;
  #settle!: (error?: MeridianError) => void;

  /** Use Client.startElector. The elector takes over session. */
  constructor(
    client: { channel: Channel; getRegion(): Promise<string>; onEnd(): void },
    private readonly session: Session,
    private readonly options: ElectorOptions,
  ) {
    const { lead, prepare, preferredRegion } = options;
    if (prepare && !lead) this.#prepare = prepare;
    else if (lead && !prepare) this.#prepare = () => Promise.resolve(lead);
    else throw new MeridianError("INVALID_ARGUMENT", "exactly one of lead and prepare must be set");
    checkRange("weight", options.weight ?? 1, 1, MAX_WEIGHT);
    checkRange("priority", options.priority ?? 0, -MAX_INT32 - 1, MAX_INT32);
    checkRange("shutdownTimeoutMs", options.shutdownTimeoutMs ?? 1, 1, MAX_INT32);
    this.#set = parsePath(options.set);
    this.#value = encodeValue(options.value ?? "");
    this.#poll = new ElectorPoll(client.channel, this.#set, {
      describeMember: () => this.#describeMember(),
      handleListAccepted: () => {
        const listed = new Set(this.#poll.elections);
        for (const [election, campaign] of this.#campaigns) if (!listed.has(election)) campaign.stop();
      },
      handleAnswer: (assignment, hasSentLeaving) => {
        if (assignment?.campaignIndexes.length === 0) Session.allowTtlReduction(this.session);
        if (hasSentLeaving && this.#countTerms() === 0) this.#stop();
        else if (assignment) this.#applyAssignment(assignment);
      },
      handleFailure: (error) => this.#stop(error),
    });
    // A rejection of the first list also rejects ended.
    this.#poll.declareElections(sortElections(this.#set.name, options.elections)).catch(() => undefined);
    this.ended = new Promise((resolve, reject) => {
      this.#settle = (error) => {
        this.#shutdownTimers.forEach(clearTimeout);
        client.onEnd();
        if (error) reject(error);
        else resolve();
      };
    });
    (preferredRegion ? client.getRegion() : Promise.resolve("")).then(
      (region) => {
        this.#isInPreferredRegion = region !== "" && region === preferredRegion;
        this.#poll.start();
      },
      (error: unknown) => this.#stop(error as MeridianError),
    );
  }

  /** Ends the work of elector without waiting for successors, and rejects its ended with cause. */
  static abort(elector: Elector, cause: MeridianError): Promise<void> {
    elector.#stop(cause);
    return elector.ended.catch(() => undefined);
  }

  /**
   * Replaces the elections that this instance can lead, and resolves once the service has the list. The terms of removed
   * ones then end with HANDOVER. After INVALID_ARGUMENT or FAILED_PRECONDITION the previous list stays.
   */
  async setElections(elections: readonly string[]): Promise<void> {
    if (this.#state !== "active") throw new MeridianError("CLOSED", "the elector has stopped");
    await this.#poll.declareElections(sortElections(this.#set.name, elections));
  }

  /** Hands each election to its successor, and returns ended. */
  close(): Promise<void> {
    if (this.#state === "active") {
      this.#startShutdown();
      for (const campaign of this.#campaigns.values()) if (!campaign.grant) campaign.stop();
      this.#poll.sendWithin(0);
    }
    return this.ended;
  }

  #startShutdown(): void {
    const { shutdownTimeoutMs = DEFAULT_SHUTDOWN_TIMEOUT_MS, prepare } = this.options;
    this.#state = "leaving";
    this.#shutdownTimers.push(
      setTimeout(() => this.#stop(), Math.min(shutdownTimeoutMs / 2, prepare ? Infinity : COLD_SUCCESSOR_TIMEOUT_MS)),
      setTimeout(() => this.#abandonSession(), shutdownTimeoutMs),
    );
  }

  #stop(failure?: MeridianError): void {
    if (this.#state === "active") this.#startShutdown();
    if (this.#state !== "leaving") return;
    this.#state = "stopping";
    this.#failure = failure;
    this.#poll.stop(failure ?? new MeridianError("CLOSED", "the elector has stopped"));
    for (const campaign of this.#campaigns.values()) campaign.stop(failure?.code === "CLOSED" ? failure : undefined);
    this.#closeIfIdle();
  }

  #closeIfIdle(): void {
    if (this.#state !== "stopping" || this.#campaigns.size > 0) return;
    this.#state = "closing";
    this.session.close().then(
      () => this.#settle(this.#failure),
      (error: unknown) => this.#settle(this.#failure ?? (error as MeridianError)),
    );
  }

  /** Work that still runs may rely on its deadline, so the session is left to expire. */
  #abandonSession(): void {
    Session.stopRenewals(this.session);
    const running = JSON.stringify([...this.#campaigns.keys()].slice(0, 10));
    const detail = `the session is not closed, and ${this.#campaigns.size} callbacks still run: ${running}`;
    this.#settle(Object.assign(new MeridianError("SHUTDOWN_TIMEOUT", detail), { cause: this.#failure }));
  }

  #countTerms(): number {
    return [...this.#campaigns.values()].filter((campaign) => campaign.grant).length;
  }

  #describeMember(): MemberState {
    const isDeclined = (election: string) =>
      this.#declinedUntil.has(election) || this.#campaigns.get(election)?.grant?.isValid() === false;
    return {
      label: this.options.label,
      weight: this.options.weight ?? 1,
      priority: this.options.priority ?? 0,
      inPreferredRegion: this.#isInPreferredRegion,
      sessionId: Session.getNamespaceSessionId(this.session, this.#set.namespace),
      leaderCount: this.#countTerms(),
      leaving: this.#state !== "active",
      declinedIndexes: this.#poll.elections.flatMap((election, index) => (isDeclined(election) ? index : [])),
    };
  }

  /** This is idempotent, and follows every poll. So whatever failed or was lost is tried again. */
  #applyAssignment({ campaignIndexes, handovers, revokedTokens }: ElectionAssignment): void {
    const { elections } = this.#poll;
    const now = readClock();
    for (const [election, until] of this.#declinedUntil) if (until <= now) this.#declinedUntil.delete(election);
    const assigned = new Set(
      this.#state === "active" ? campaignIndexes.flatMap((index) => elections[index] ?? []) : [],
    );
    const successors = new Map(handovers.map(({ index, successor }) => [elections[index], successor]));
    for (const [election, campaign] of this.#campaigns) {
      campaign.successor = successors.get(election) ?? "";
      if (campaign.grant && revokedTokens.includes(campaign.grant.token)) campaign.revoke();
      if (campaign.grant ? successors.has(election) : !assigned.has(election)) campaign.stop();
    }
    for (const election of assigned) {
      if (this.#state !== "active") return; // An abort listener or prepare has closed the elector.
      if (!this.#campaigns.has(election) && !this.#declinedUntil.has(election)) void this.#runCampaign(election);
    }
  }

  async #runCampaign(election: string): Promise<void> {
    const campaign = new Campaign(election, this.options.onError);
    const reportChange = () => this.#poll.sendWithin(REPORT_DELAY_MS);
    const acquire = (signal: AbortSignal) =>
      this.session.campaign(`${this.options.set}/${election}`, this.#value, { signal, waitForAvailability: true });
    this.#campaigns.set(election, campaign);
    try {
      const hasFailed = await campaign.run(this.#prepare, acquire, reportChange);
      if (hasFailed) this.#declinedUntil.set(election, readClock() + RESIGNATION_DELAY_MS);
      if (hasFailed || campaign.grant) reportChange();
    } catch (error) {
      if (error instanceof MeridianError && PERMANENT_CODES.includes(error.code)) this.#stop(error);
    }
    this.#campaigns.delete(election);
    this.#closeIfIdle();
  }
}
