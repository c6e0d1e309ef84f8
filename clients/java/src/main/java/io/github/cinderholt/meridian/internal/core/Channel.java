package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import meridian.v1.Wire.Attach;
import meridian.v1.Wire.Event;
import meridian.v1.Wire.ProcessName;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;

/**
 * Numbers a client's requests and matches their responses, over whichever connection is current.
 */
public final class Channel {
  /** The ID of a connection's own requests. All others have higher IDs. */
  public static final long PING_ID = 1;

  /** Releases, cancellations and closes are exempt from this bound. */
  private static final int MAX_UNFINISHED_CALLS = 1 << 17;

  /** Takes a response and the send time of its request. */
  interface ResponseHandler {
    void handleResponse(Response response, long sentAt);
  }

  /** Takes what belongs to no call. */
  public interface Listener {
    default void handleConnect() {}

    void handleEvent(Response event);
  }

  private record Transmission(ResponseHandler handler, long sentAt) {}

  /** The unfinished calls, which are sent again on each new connection. */
  final Set<Call> calls = new LinkedHashSet<>();

  /** Those of them that EVENT_AVAILABLE resumes, by namespace. */
  final Map<String, Set<Call>> suspendedCalls = new HashMap<>();

  private final Scheduler scheduler = new Scheduler();
  private final Telemetry telemetry = new Telemetry();
  private final List<Listener> listeners = new ArrayList<>();
  private final Map<Long, Transmission> transmissions = new HashMap<>();
  private Consumer<Request> writer;
  private ProcessName processName;

  /** The latest response of the current connection that has reported a directory position. */
  private Response positionSource = Response.getDefaultInstance();

  private String disconnectCause = "";
  private long lastId = PING_ID;

  public Scheduler getScheduler() {
    return scheduler;
  }

  public Telemetry getTelemetry() {
    return telemetry;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public void removeListener(Listener listener) {
    listeners.remove(listener);
  }

  /** {@code processName} is null unless the connection is to a host agent. */
  public void setConnected(Consumer<Request> writer, ProcessName processName, Response pong) {
    telemetry.reportReconnection(); // The first connection precedes any listener.
    positionSource = pong;
    transmissions.clear();
    this.writer = writer;
    this.processName = processName;
    listeners.forEach(Listener::handleConnect);
    List.copyOf(calls).forEach(Call::transmit);
  }

  public void setDisconnected(String cause) {
    transmissions.clear();
    writer = null;
    disconnectCause = cause;
    calls.forEach(Call::handleDisconnect);
  }

  /** Fails all acquisitions, reads, watches and electors. */
  public void failCalls(MeridianException error) {
    for (Call call : List.copyOf(calls)) {
      if (!call.isFinished()) {
        call.handleFatalError(error);
      }
    }
  }

  /** Fails the calls that do not wait for availability. Electors continue. */
  public void handleRejectedCertificate() {
    for (Call call : List.copyOf(calls)) {
      if (!call.isFinished() && !call.waitsForAvailability()) {
        call.handleFatalError(createDisconnectedError());
      }
    }
  }

  public MeridianException createDisconnectedError() {
    return new MeridianException(Code.UNAVAILABLE, "no gateway is reachable: " + disconnectCause);
  }

  public void handleResponse(Response response) {
    if (response.getDirectoryIndex() != 0) {
      positionSource = response;
    }
    Transmission transmission = transmissions.get(response.getId());
    if (transmission != null) {
      transmission.handler.handleResponse(response, transmission.sentAt);
    } else if (response.getEvent() == Event.EVENT_AVAILABLE) {
      List.copyOf(suspendedCalls.getOrDefault(response.getNamespace(), Set.of()))
          .forEach(Call::transmit);
      suspendedCalls.remove(response.getNamespace());
    } else if (response.getId() == 0) {
      List.copyOf(listeners).forEach(listener -> listener.handleEvent(response));
    }
  }

  Attach.Builder dateAttach(Attach attach) {
    return attach.toBuilder()
        .setDirectoryLogId(positionSource.getDirectoryLogId())
        .setDirectoryIndex(positionSource.getDirectoryIndex());
  }

  boolean isConnected() {
    return writer != null;
  }

  ProcessName getProcessName() {
    return processName;
  }

  void checkCapacity() {
    if (calls.size() >= MAX_UNFINISHED_CALLS) {
      throw new MeridianException(
          Code.RESOURCE_EXHAUSTED,
          "the client has reached its limit of " + MAX_UNFINISHED_CALLS + " unfinished calls");
    }
  }

  long allocateId() {
    return ++lastId;
  }

  /** Returns the request's ID, and sends it if connected. {@code handler} may be null. */
  long sendRequest(Request.Builder request, ResponseHandler handler) {
    long id = allocateId();
    if (writer != null) {
      if (handler != null) {
        transmissions.put(id, new Transmission(handler, BootClock.now()));
      }
      writer.accept(request.setId(id).build());
    }
    return id;
  }

  /** Ignores further responses to {@code id}. Returns false if they were already ignored. */
  boolean removeHandler(long id) {
    return transmissions.remove(id) != null;
  }
}
