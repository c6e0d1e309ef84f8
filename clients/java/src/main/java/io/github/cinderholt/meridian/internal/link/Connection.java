package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.internal.core.BootClock;
import io.github.cinderholt.meridian.internal.core.Channel;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.DatagramPacket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.net.UnixDomainSocketAddress;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;
import meridian.v1.Wire.ResponseFrame;
import meridian.v1.Wire.Status;

/** One socket to a gateway or a host agent, with a thread that reads and one that writes. */
final class Connection implements LivenessMonitor.MonitoredConnection {
  /** Bounds one attempt, handshakes included. */
  static final long DIAL_TIMEOUT_MS = 5000;

  private static final Request PING =
      Request.newBuilder().setId(Channel.PING_ID).setOperation(Operation.OPERATION_PING).build();

  private static final Request STANDBY_PING = PING.toBuilder().setStandby(true).build();

  /** Its methods run under the mutex. */
  interface Listener {
    void handleResponse(Response response);

    /** Runs after the connection has closed, become suspect or recovered. */
    void handleStateChange();

    /** Returns whether a standby could replace the connection. */
    default boolean hasReadyStandby() {
      return false;
    }
  }

  final SocketAddress address;
  private final Scheduler scheduler;
  private final Transport transport;
  private final Sequence sequence = new Sequence();
  private final RequestWriter requests = new RequestWriter(sequence);
  private final CountDownLatch connected = new CountDownLatch(1);
  private final CountDownLatch awaitsInput = new CountDownLatch(1);
  private volatile CountDownLatch handshakeEnded = new CountDownLatch(1);
  private volatile Response firstPong;
  private volatile IOException closeCause;
  private Thread writer;
  private byte[] datagramSecret = {};
  private DatagramPath datagrams;
  private LivenessMonitor liveness;
  private Listener listener;
  private boolean isStandby;
  private Runnable finishProbe;

  /** Counts the PINGs with {@link Channel#PING_ID}, which are answered in order. */
  private int unansweredPingCount;

  /** Counts the unanswered PINGs up to and including that of the probe. */
  private int pingCountThroughProbe;

  Connection(Scheduler scheduler, SocketAddress address, Credentials credentials)
      throws IOException {
    this.scheduler = scheduler;
    this.address = address;
    transport = isToAgent() ? new UnixTransport(address) : new TcpTransport(address, credentials);
    requests.addRequest(PING);
  }

  /**
   * Waits, without the mutex, until the first PING is answered or the connection has closed. If the
   * address is unresponsive for {@code inactivityTimeoutMs}, the cause is a {@link
   * SocketTimeoutException}.
   */
  void open(long inactivityTimeoutMs) {
    long deadline = BootClock.now() + DIAL_TIMEOUT_MS;
    try {
      Scheduler.createThread("reader", scheduler.recordFailures(this::readFrames)).start();
      if (detectInactivity(inactivityTimeoutMs)) {
        close(new SocketTimeoutException("no response for " + inactivityTimeoutMs + " ms"));
      } else if (!handshakeEnded.await(deadline - BootClock.now(), TimeUnit.MILLISECONDS)) {
        close(new IOException("the handshake took over " + DIAL_TIMEOUT_MS + " ms"));
      }
    } catch (InterruptedException | OutOfMemoryError error) {
      close(new IOException(error));
    }
  }

  /** Lets small requests take UDP, if the gateway offers that. After a failure they take TCP. */
  void openDatagramPath() {
    byte[] secret = datagramSecret;
    if (secret.length == DatagramSealer.SECRET_SIZE && transport instanceof TcpTransport socket) {
      try {
        DatagramPath path = new DatagramPath(socket, sequence);
        datagrams = path;
        Runnable task =
            () -> path.readDatagrams(secret, it -> scheduler.runLocked(() -> handleDatagram(it)));
        Scheduler.createThread("datagrams", scheduler.recordFailures(task)).start();
        requests.setDatagrams(path);
      } catch (IOException | OutOfMemoryError error) {
        closeDatagramPath();
      }
    }
  }

  void closeDatagramPath() {
    if (datagrams != null) {
      requests.setDatagrams(null);
      datagrams.close();
      datagrams = null;
    }
  }

  /** Returns whether the caller must send a PING, because a datagram may be lost. */
  @Override
  public boolean checkDatagramTimeout() {
    boolean needsPing = sequence.checkTimeout(BootClock.now());
    if (datagrams != null) {
      datagrams.sendDueRepeat();
    }
    return needsPing;
  }

  @Override
  public boolean needsTimeoutCheck() {
    return requests.needsTimeoutCheck();
  }

  /** Makes the connection a standby, or keeps it one. */
  void sendStandbyPing() {
    isStandby = true;
    handshakeEnded.countDown();
    liveness.stop();
    requests.addRequest(STANDBY_PING);
  }

  /** Sends a PING, and runs {@code onAnswer} at the answer to that PING. */
  void sendProbe(Runnable onAnswer) {
    sendPing();
    finishProbe = onAnswer;
    pingCountThroughProbe = unansweredPingCount;
  }

  void sendActivation() {
    if (closeCause == null) {
      handshakeEnded = new CountDownLatch(1);
      requests.addRequest(PING);
    }
  }

  /** Waits without the mutex, and returns whether the connection is active and not degraded. */
  boolean awaitActivation(long timeoutMs) throws InterruptedException {
    return handshakeEnded.await(timeoutMs, TimeUnit.MILLISECONDS)
        && closeCause == null
        && !firstPong.getGatewayDegraded();
  }

  /** Throws if {@code credentials} no longer trust the gateway. Needs no mutex. */
  void checkCertificate(Credentials credentials) throws IOException {
    if (transport instanceof TcpTransport socket) {
      credentials.recheckChain(socket.getPeerChain());
    }
  }

  boolean isToAgent() {
    return address instanceof UnixDomainSocketAddress;
  }

  boolean isSuspect() {
    return liveness.isSuspect();
  }

  Response getFirstPong() {
    return firstPong;
  }

  /** Returns null while the connection is open. */
  IOException getCloseCause() {
    return closeCause;
  }

  void setListener(Listener listener) {
    this.listener = listener;
  }

  void sendRequest(Request request) {
    if (closeCause == null) {
      liveness.recordRequest();
      requests.addRequest(request);
    }
  }

  @Override
  public void sendPing() {
    unansweredPingCount++;
    sendRequest(PING);
  }

  @Override
  public boolean hasReadyStandby() {
    return listener != null && listener.hasReadyStandby();
  }

  @Override
  public void reportStateChange() {
    if (listener != null) {
      listener.handleStateChange();
    }
  }

  /** Takes the mutex. */
  void close() {
    close(new IOException("the connection was closed"));
  }

  /** Takes the mutex. */
  @Override
  public void close(IOException cause) {
    scheduler.runLocked(
        () -> {
          if (closeCause == null) {
            releaseResources(cause);
          }
        });
  }

  private boolean detectInactivity(long timeoutMs) throws InterruptedException {
    if (!connected.await(timeoutMs, TimeUnit.MILLISECONDS)) {
      return true;
    }
    // A new JVM can take longer than the timeout to write its first TLS message.
    return awaitsInput.await(DIAL_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        && !handshakeEnded.await(timeoutMs, TimeUnit.MILLISECONDS)
        && !transport.hasInput();
  }

  private void releaseResources(IOException cause) {
    closeCause = cause;
    closeDatagramPath();
    try {
      transport.close();
    } catch (IOException error) {
      cause.addSuppressed(error);
    }
    connected.countDown();
    awaitsInput.countDown();
    handshakeEnded.countDown();
    if (writer != null) {
      writer.interrupt();
    }
    if (liveness != null) {
      liveness.stop();
    }
    reportStateChange();
  }

  private void readFrames() {
    try {
      transport.connect();
      connected.countDown();
      Transport.Streams streams = transport.openStreams(awaitsInput::countDown);
      scheduler.runLocked(() -> startWriter(streams.output()));
      DataInputStream input =
          new DataInputStream(new BufferedInputStream(observeInput(streams.input())));
      awaitsInput.countDown();
      Framing.readPreface(input);
      while (closeCause == null) {
        byte[] payload = Framing.readFrame(input);
        // An ordinary frame may be large, and all of it is new, so it is parsed without the mutex.
        ResponseFrame frame = Segment.isSegment(payload) ? null : ResponseFrame.parseFrom(payload);
        scheduler.runLocked(() -> handleFrame(payload, frame));
      }
    } catch (IOException error) {
      close(
          error instanceof EOFException
              ? new IOException("the peer closed the connection")
              : error);
    } catch (RuntimeException | OutOfMemoryError error) {
      close(new IOException(error));
    }
  }

  /** {@code frame} is null if {@code payload} is a segment. */
  private void handleFrame(byte[] payload, ResponseFrame frame) {
    try {
      byte[] items = sequence.receiveFrame(payload, BootClock.now());
      handleResponses(frame == null ? ResponseFrame.parseFrom(items) : frame);
    } catch (IOException error) {
      close(error);
    }
  }

  private void handleDatagram(DatagramPacket packet) {
    try {
      byte[] items =
          sequence.receiveDatagram(packet.getData(), packet.getLength(), BootClock.now());
      if (items.length > 0 && closeCause == null) {
        liveness.recordInput();
        handleResponses(ResponseFrame.parseFrom(items));
      }
    } catch (IOException error) {
      close(error);
    }
  }

  private void handleResponses(ResponseFrame frame) {
    frame.getResponsesList().forEach(this::handleResponse);
  }

  /** Part of a large frame also shows that the gateway is alive. */
  private InputStream observeInput(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        if (firstPong != null && count > 0) {
          scheduler.runLocked(() -> liveness.recordInput());
        }
        return count;
      }
    };
  }

  private void recordPong() {
    unansweredPingCount = Math.max(unansweredPingCount - 1, 0);
    if (finishProbe != null && --pingCountThroughProbe == 0) {
      finishProbe.run();
      finishProbe = null;
    }
  }

  private void startWriter(OutputStream output) {
    if (closeCause == null) {
      Runnable task = scheduler.recordFailures(() -> writeFrames(output));
      try {
        writer = Scheduler.createThread("writer", task);
        writer.start();
      } catch (OutOfMemoryError error) { // The process may have reached its limit of threads.
        close(new IOException(error));
      }
    }
  }

  private void writeFrames(OutputStream output) {
    try {
      Framing.writePreface(output);
      while (closeCause == null) {
        requests.writeNextFrame(output);
      }
    } catch (IOException error) {
      close(error);
    } catch (InterruptedException | OutOfMemoryError error) {
      close();
    }
  }

  private void handleResponse(Response response) {
    boolean isOk = response.getStatus() == Status.STATUS_OK;
    if (isStandby) {
      handleStandbyResponse(response);
    } else if (firstPong == null && response.getStatus() == Status.STATUS_PERMISSION_DENIED) {
      // TLS authentication has failed between the host agent and every gateway.
      close(new SSLPeerUnverifiedException(response.getMessage()));
    } else if (closeCause != null || !isOk && (response.getId() == 0 || firstPong == null)) {
      close(new IOException(response.getMessage()));
    } else if (firstPong == null) {
      finishHandshake(response);
    } else {
      liveness.recordResponse(response.getId(), isOk && response.getId() == Channel.PING_ID);
      if (response.getId() == Channel.PING_ID) {
        recordPong();
      }
      if (listener != null) {
        listener.handleResponse(response);
      }
    }
  }

  /** Before the first response with standby set, the rest of the earlier use may arrive. */
  private void handleStandbyResponse(Response response) {
    if (response.getId() > Channel.PING_ID || closeCause != null) {
      return;
    }
    if (response.getStatus() != Status.STATUS_OK) {
      close();
    } else if (response.getStandby()) {
      if (listener != null) {
        listener.handleResponse(response);
      }
    } else if (response.getId() == Channel.PING_ID && handshakeEnded.getCount() > 0) {
      finishHandshake(response);
    }
  }

  private void finishHandshake(Response pong) {
    if (firstPong == null) {
      datagramSecret = pong.getDatagramSecret().toByteArray();
    }
    liveness = new LivenessMonitor(this, scheduler);
    isStandby = false;
    unansweredPingCount = 0;
    firstPong = pong;
    handshakeEnded.countDown();
  }
}
