package io.github.cinderholt.meridian.internal.link;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketAddress;
import java.security.cert.Certificate;
import javax.net.ssl.SSLSocket;

/** The socket to a gateway. */
final class TcpTransport extends Socket implements Transport {
  private final SocketAddress address;
  private final Credentials credentials;
  private volatile boolean hasInput;
  private volatile Certificate[] peerChain;
  private Runnable beforeRead;

  /** If {@code credentials} is null, the connection is plaintext. */
  TcpTransport(SocketAddress address, Credentials credentials) {
    super(Proxy.NO_PROXY);
    this.address = address;
    this.credentials = credentials;
  }

  @Override
  public void connect() throws IOException {
    setTcpNoDelay(true);
    connect(address);
  }

  @Override
  public Streams openStreams(Runnable beforeRead) throws IOException {
    this.beforeRead = beforeRead;
    if (credentials == null) {
      return new Streams(getInputStream(), getOutputStream());
    }
    SSLSocket socket = credentials.secureSocket(this);
    peerChain = socket.getSession().getPeerCertificates();
    return new Streams(socket.getInputStream(), socket.getOutputStream());
  }

  /** Requires a completed TLS handshake. */
  Certificate[] getPeerChain() {
    return peerChain;
  }

  @Override
  public boolean hasInput() {
    try {
      return super.getInputStream().available() > 0 || hasInput;
    } catch (IOException error) {
      return true; // The reader reports the failure.
    }
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        beforeRead.run();
        int count = super.read(buffer, offset, length);
        hasInput = true;
        return count;
      }
    };
  }

  /**
   * A gateway that rejects a certificate closes the socket in the middle of the client's handshake.
   */
  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(super.getOutputStream()) {
      @Override
      public void write(byte[] buffer, int offset, int length) {
        try {
          out.write(buffer, offset, length);
        } catch (IOException error) {
          // The next read fails too, and reports the gateway's alert instead of a broken pipe.
        }
      }
    };
  }
}
