package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.internal.core.BootClock;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.security.GeneralSecurityException;
import java.util.function.Consumer;

/** The UDP socket of the connection in use. Its methods need no mutex. */
final class DatagramPath {
  private final Sequence sequence;

  /** Unlike a channel, it is not closed when a sender is interrupted. */
  private final DatagramSocket socket;

  /** Uses the addresses of {@code stream}, because the gateway accepts no other source. */
  DatagramPath(Socket stream, Sequence sequence) throws SocketException {
    this.sequence = sequence;
    socket = new DatagramSocket(new InetSocketAddress(stream.getLocalAddress(), 0));
    try {
      socket.connect(stream.getRemoteSocketAddress());
    } catch (SocketException error) {
      socket.close();
      throw error;
    }
  }

  /** Runs until {@link #close}. It prepares the ciphers, so that no request waits for that. */
  void readDatagrams(byte[] secret, Consumer<DatagramPacket> handler) {
    try {
      sequence.offerSealer(new DatagramSealer(secret, "client", "gateway"));
    } catch (GeneralSecurityException error) {
      return; // The security providers lack an algorithm, so the connection uses only TCP.
    }
    byte[] buffer = new byte[Sequence.MAX_DATAGRAM_SIZE];
    while (!socket.isClosed()) {
      DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
      try {
        socket.receive(packet);
      } catch (IOException error) {
        continue; // It reports an ICMP message, or the close.
      }
      handler.accept(packet);
    }
  }

  /** Returns false if {@code items} need the stream. */
  boolean trySend(byte[] items) {
    return sendDatagram(sequence.encodeDatagram(items, BootClock.now()));
  }

  void sendDueProbe() {
    sendDatagram(sequence.takeProbe(BootClock.now()));
  }

  void sendDueRepeat() {
    sendDatagram(sequence.takeRepeat(BootClock.now()));
  }

  void close() {
    socket.close();
    sequence.resetConfirmation();
  }

  /** Returns false for null. */
  private boolean sendDatagram(byte[] datagram) {
    if (datagram == null) {
      return false;
    }
    try {
      socket.send(new DatagramPacket(datagram, datagram.length));
    } catch (IOException error) {
      // An error, such as a firewall's rejection, is a loss.
    }
    return true;
  }
}
