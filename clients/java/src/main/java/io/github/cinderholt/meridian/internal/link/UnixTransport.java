package io.github.cinderholt.meridian.internal.link;

import java.io.IOException;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;

/**
 * The socket to a host agent. It wraps the channel because, in Java 17, a blocked read of a
 * SocketChannel's stream also blocks writes.
 */
final class UnixTransport implements Transport, ByteChannel {
  private final SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX);
  private final SocketAddress address;

  UnixTransport(SocketAddress address) throws IOException {
    this.address = address;
  }

  @Override
  public void connect() throws IOException {
    channel.connect(address);
  }

  @Override
  public Streams openStreams(Runnable beforeRead) {
    return new Streams(Channels.newInputStream(this), Channels.newOutputStream(this));
  }

  @Override
  public boolean hasInput() {
    return false; // An agent has no TLS handshakes to finish first.
  }

  @Override
  public int read(ByteBuffer buffer) throws IOException {
    return channel.read(buffer);
  }

  @Override
  public int write(ByteBuffer buffer) throws IOException {
    return channel.write(buffer);
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
