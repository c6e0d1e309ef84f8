import type { NamespaceSession } from "./namespace-session.js";
import { createResponseError, type MeridianError } from "./errors.js";
import { Operation, type RequestFields, Status } from "./wire.js";

/** These rejections have causes that may pass while the namespace session lives, such as a gateway's stale directory. */
const UNEXECUTED_STATUSES = [Status.NOT_FOUND, Status.PERMISSION_DENIED, Status.INVALID_ARGUMENT];

/**
 * Sends a RELEASE, CANCEL or CLOSE_SESSION until it is answered or the namespace session ends. The retries continue after a
 * rejection with UNAVAILABLE or RESOURCE_EXHAUSTED and, except for CLOSE_SESSION, with UNEXECUTED_STATUSES.
 *
 * During an outage every failed acquisition adds a cleanup, so one of them retries for all.
 * endsHold is for the CANCEL of an acquisition with a minimum hold.
 */
export function runCleanup(
  namespaceSession: NamespaceSession,
  request: RequestFields,
  endsHold = false,
): Promise<void> {
  return new Promise((resolve, reject) => {
    const deferred = namespaceSession.deferredCleanups;
    const dependent = { handleNamespaceSessionEnd: finishCleanup };
    let successorError: MeridianError | undefined;

    function finishCleanup(error: MeridianError | undefined): void {
      call.finish();
      namespaceSession.rejectedCleanups.delete(call);
      namespaceSession.dependents.delete(dependent);
      if (error) reject(error);
      else resolve();
    }

    const call = namespaceSession.createCall({
      buildRequest: () => request,
      handleResponse(response) {
        if (deferred.delete(call)) {
          for (const other of deferred) other.transmit();
          deferred.clear();
        }
        if (namespaceSession.holdCancellations.delete(call) && namespaceSession.holdCancellations.size === 0) {
          namespaceSession.waitingClose?.call.transmit();
          namespaceSession.waitingClose = undefined;
        }
        if (response.status === Status.OK) {
          finishCleanup(successorError);
        } else if (request.successor) {
          // The lock is still held, but its grant cannot become valid again.
          successorError = createResponseError(response);
          request = { ...request, successor: "" };
          call.transmit();
        } else if (request.operation !== Operation.CLOSE_SESSION && UNEXECUTED_STATUSES.includes(response.status)) {
          reject(createResponseError(response));
          call.park();
          namespaceSession.rejectedCleanups.add(call);
        } else {
          finishCleanup(createResponseError(response));
        }
      },
      handleUnavailable(error) {
        reject(error);
        namespaceSession.waitingClose?.reject(error);
        const [probe] = deferred.add(call);
        if (probe !== call) call.park();
      },
    });
    if (namespaceSession.endCause) {
      reject(namespaceSession.endCause);
    } else {
      namespaceSession.dependents.add(dependent);
      if (endsHold) namespaceSession.holdCancellations.add(call);
      if (request.operation === Operation.CLOSE_SESSION && namespaceSession.holdCancellations.size > 0)
        namespaceSession.waitingClose = { call, reject };
      else call.transmit();
    }
  });
}
