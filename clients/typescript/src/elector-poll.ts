import { createHash, randomBytes } from "node:crypto";
import { Call } from "./call.js";
import type { Channel } from "./channel.js";
import { readClock } from "./clock.js";
import { createResponseError, type MeridianError } from "./errors.js";
import type { ElectionAssignment, ElectionSetPoll } from "./generated/api/meridian/v1/election_pb.js";
import { isForeignSession } from "./namespace-session.js";
import type { LockNames } from "./validate.js";
import { Event, Operation, type RequestFields, type Response, Status } from "./wire.js";

/** Bounds the random wait before asking again whether the planner needs the list, which another member may send. */
const MAX_UPLOAD_DELAY_MS = 100;
const REJECTED_POLL_DELAY_MS = 1000;

/** The fields of a poll that the elector supplies. */
export type MemberState = Omit<
  ElectionSetPoll,
  "$typeName" | "$unknown" | "memberId" | "electionsDigest" | "elections" | "assignmentVersion"
>;

/** The elector's side of its polls. */
export interface PollHandlers {
  describeMember(): MemberState;
  /** Follows the first answer to a list. */
  handleListAccepted(): void;
  /** Follows every answer. assignment is the latest, and hasSentLeaving describes the answered poll. */
  handleAnswer(assignment: ElectionAssignment | undefined, hasSentLeaving: boolean): void;
  /** Takes an error that retrying cannot remove. */
  handleFailure(error: MeridianError): void;
}

/** The call that repeats an elector's declaration and fetches its assignment. */
export class ElectorPoll {
  /** The indexes of polls and assignments refer to this list. */
  elections: string[] = [];
  #acceptedElections = this.elections;
  readonly #call: Call;
  #state: "unstarted" | "polling" | "stopped" = "unstarted";
  #memberId = randomBytes(8).readBigUInt64BE() >> 1n;
  #digest: Buffer | undefined;
  #assignment: ElectionAssignment | undefined;
  #declarations: { resolve(): void; reject(error: MeridianError): void }[] = [];
  #sent: MemberState | undefined;
  #unknownDigestCount = 0;
  #hasJoined = false;
  #nextPollAt = Infinity;
  /** Set while no poll is in flight. */
  #timer: NodeJS.Timeout | undefined;
  readonly #handleEvent = ({ event, sessionId, acquireId }: Response) => {
    const isResync = event === Event.RESYNC && acquireId === 0n;
    if (isResync || (event === Event.ASSIGNMENT_CHANGED && sessionId === this.#memberId)) this.sendWithin(0);
  };

  constructor(
    private readonly channel: Channel,
    private readonly set: LockNames,
    private readonly handlers: PollHandlers,
  ) {
    this.#call = new Call(channel, {
      buildRequest: () => this.#buildRequest(),
      handleResponse: (response) => this.#handleResponse(response),
      handleUnavailable: () => undefined,
    });
  }

  start(): void {
    if (this.#state !== "unstarted") return;
    this.#state = "polling";
    this.channel.setMaxListeners(0).on("event", this.#handleEvent);
    this.#call.transmit();
  }

  /** Rejects the unanswered calls of declareElections with cause. */
  stop(cause: MeridianError): void {
    this.#state = "stopped";
    this.channel.off("event", this.#handleEvent);
    this.#call.finish();
    this.#stopTimer();
    this.#settleDeclarations(cause);
  }

  /** Takes a sorted list, and polls at once. Settles with the planner's answer. */
  declareElections(elections: string[]): Promise<void> {
    this.#replaceList(elections);
    // This supersedes a poll whose reply would have indexes of the previous list.
    if (this.#state === "polling") this.#call.transmit();
    return new Promise((resolve, reject) => this.#declarations.push({ resolve, reject }));
  }

  /** Makes a new poll start after at most delayMs, or after the reply to the one in flight. */
  sendWithin(delayMs: number): void {
    if (readClock() + delayMs >= this.#nextPollAt) return;
    if (this.#timer) this.#scheduleNext(delayMs);
    else this.#nextPollAt = readClock() + delayMs;
  }

  /** Returns whether elections differs from the current list. */
  #replaceList(elections: string[]): boolean {
    const digest = createHash("sha256")
      .update(elections.map((election) => `${election}\0`).join(""))
      .digest();
    if (this.#digest?.equals(digest)) return false;
    this.elections = elections;
    this.#digest = digest;
    this.#assignment = undefined;
    this.#unknownDigestCount = 0;
    this.#memberId++;
    return true;
  }

  #scheduleNext(delayMs: number): void {
    const now = readClock();
    this.#nextPollAt = Math.min(this.#nextPollAt, now + delayMs);
    this.#stopTimer();
    this.#timer = setTimeout(() => this.#call.transmit(), Math.max(0, this.#nextPollAt - now));
  }

  #stopTimer(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #settleDeclarations(error?: MeridianError): void {
    for (const declaration of this.#declarations.splice(0)) {
      if (error) declaration.reject(error);
      else declaration.resolve();
    }
  }

  #buildRequest(): RequestFields {
    this.#stopTimer();
    this.#nextPollAt = Infinity;
    this.#sent = this.handlers.describeMember();
    const electionSet = {
      ...this.#sent,
      memberId: this.#memberId,
      electionsDigest: this.#digest,
      elections: this.#unknownDigestCount >= 2 ? this.elections : [],
      assignmentVersion: this.#assignment?.version,
    };
    return { operation: Operation.POLL_ELECTION_SET, ...this.set, electionSet };
  }

  #handleResponse(response: Response): void {
    const { status, electionSet: reply } = response;
    this.#call.park();
    if (isForeignSession(response)) {
      this.#scheduleNext(REJECTED_POLL_DELAY_MS); // The namespace session ends at its next renewal.
    } else if (status === Status.FAILED_PRECONDITION && this.#hasJoined) {
      // The planner is at a limit. The elector's grants do not depend on it, so they continue.
      this.#settleDeclarations(createResponseError(response));
      this.#scheduleNext(this.#replaceList(this.#acceptedElections) ? 0 : REJECTED_POLL_DELAY_MS);
    } else if (status !== Status.OK) {
      this.handlers.handleFailure(createResponseError(response));
    } else if (reply?.needsElections) {
      this.#scheduleNext(++this.#unknownDigestCount === 2 ? 0 : Math.random() * MAX_UPLOAD_DELAY_MS);
    } else {
      this.#hasJoined = true;
      this.#unknownDigestCount = 0;
      this.#assignment = reply?.assignment ?? this.#assignment;
      this.#settleDeclarations();
      this.#scheduleNext(reply?.pollAfterMs ?? REJECTED_POLL_DELAY_MS);
      if (this.#acceptedElections !== this.elections) {
        this.#acceptedElections = this.elections;
        this.handlers.handleListAccepted();
      }
      this.handlers.handleAnswer(this.#assignment, Boolean(this.#sent?.leaving));
    }
  }
}
