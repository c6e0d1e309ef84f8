package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.ClientConfig;
import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509TrustManager;

/** The content of the TLS files, and of the revocation list beside the CA file. */
final class Credentials {
  private static final String NODE_UNIT = "OU=meridian-node";
  private static final Pattern KEY_BLOCK =
      Pattern.compile("(?s)-----BEGIN ([A-Z ]*PRIVATE KEY|EC PARAMETERS)-----.*?-----END \\1-----");
  private static final Pattern ISSUER_HASH = Pattern.compile("#.*? issuer-hash=(.*)");

  /** Every serial number that each revocation list has had since the process started. */
  private static final Map<Path, Map<Revocation, String>> REVOKED_SERIALS =
      new ConcurrentHashMap<>();

  /** {@code issuerHash} is null if the serial number is revoked for every issuer. */
  record Revocation(BigInteger serial, BigInteger issuerHash) {}

  private final SSLContext context;
  private final TrustSet trustSet;

  Credentials(ClientConfig.TlsFiles files) throws IOException {
    Map<Revocation, String> revocations =
        readRevokedSerials(files.caFile().resolveSibling("revoked.txt"));
    try {
      // The default type, PKCS12, would spend 10,000 hash iterations on a key that stays in memory.
      KeyStore identity = KeyStore.getInstance("JKS");
      identity.load(null, null);
      trustSet = new TrustSet(Arrays.asList(readCertificates(files.caFile())), revocations);
      Certificate[] chain = readCertificates(files.certFile());
      char[] password = {};
      PrivateKey key = PrivateKeys.readKey(files.keyFile(), chain[0].getPublicKey());
      if (!isKeyPair(key, chain[0].getPublicKey())) {
        throw new IOException(files.keyFile() + " is not the key of " + files.certFile());
      }
      identity.setKeyEntry("client", key, password, chain);

      KeyManagerFactory keyManagers =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keyManagers.init(identity, password);
      context = SSLContext.getInstance("TLSv1.3");
      context.init(keyManagers.getKeyManagers(), trustSet.createTrustManagers(), null);
    } catch (GeneralSecurityException | IllegalArgumentException error) {
      throw new IOException("load " + files + ": " + error.getMessage(), error);
    }
  }

  /** Returns whether either side has rejected the other's certificate. */
  static boolean isAuthenticationFailure(IOException error) {
    return error instanceof SSLPeerUnverifiedException
        || error.getCause() instanceof CertificateException
        || error instanceof SSLException
            && String.valueOf(error.getMessage()).contains("Received fatal alert");
  }

  /**
   * Reads a list that need not exist: a hexadecimal serial number on each line, and comments after
   * "#". It adds every valid line to the map that earlier calls returned, even if it throws. A
   * value names the line and the file.
   */
  static Map<Revocation, String> readRevokedSerials(Path file) throws IOException {
    Map<Revocation, String> serials =
        REVOKED_SERIALS.computeIfAbsent(file.toAbsolutePath(), key -> new ConcurrentHashMap<>());
    List<String> lines;
    try {
      lines = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).lines().toList();
    } catch (NoSuchFileException error) {
      return serials;
    }
    int invalidLineNumber = 0;
    for (int index = lines.size() - 1; index >= 0; index--) {
      String digits = lines.get(index).replaceAll("^\\x{FEFF}|#.*|:", "").strip();
      Matcher issuer = ISSUER_HASH.matcher(lines.get(index).replace(":", ""));
      String hash = issuer.find() ? issuer.group(1).strip() : null;
      if (digits.matches("\\p{XDigit}+") && (hash == null || hash.matches("\\p{XDigit}+"))) {
        BigInteger issuerHash = hash == null ? null : new BigInteger(hash, 16);
        serials.put(
            new Revocation(new BigInteger(digits, 16), issuerHash),
            "line " + (index + 1) + " of " + file);
      } else if (!digits.isEmpty()) {
        invalidLineNumber = index + 1;
      }
    }
    if (invalidLineNumber > 0) {
      throw new IOException(
          file + ": line " + invalidLineNumber + " must be a hexadecimal serial number");
    }
    return serials;
  }

  /**
   * Completes a handshake on {@code socket}. The check for a node certificate replaces that of the
   * host name.
   */
  SSLSocket secureSocket(Socket socket) throws IOException {
    SSLSocket secured =
        (SSLSocket)
            context
                .getSocketFactory()
                .createSocket(
                    socket, socket.getInetAddress().getHostAddress(), socket.getPort(), true);
    secured.setEnabledProtocols(new String[] {"TLSv1.3"});
    secured.startHandshake();
    X509Certificate certificate = (X509Certificate) secured.getSession().getPeerCertificates()[0];
    String description = "certificate " + certificate.getSerialNumber().toString(16);
    if (!isNodeCertificate(certificate)) {
      throw new SSLPeerUnverifiedException(description + " is not a node certificate");
    }
    checkAuthorities();
    return secured;
  }

  /** Checks a gateway's certificate that was verified with earlier credentials. */
  void recheckChain(Certificate[] chain) throws IOException {
    try {
      X509TrustManager manager = (X509TrustManager) trustSet.createTrustManagers()[0];
      // That is the authentication type of every TLS 1.3 handshake.
      manager.checkServerTrusted(
          Arrays.copyOf(chain, chain.length, X509Certificate[].class), "UNKNOWN");
    } catch (GeneralSecurityException error) {
      throw new IOException(error);
    }
    checkAuthorities();
  }

  private void checkAuthorities() throws SSLPeerUnverifiedException {
    // These credentials outlast a revocation of their authority only if the reload has failed.
    String revocation = trustSet.findRevokedAuthority();
    if (revocation != null) {
      throw new SSLPeerUnverifiedException(revocation);
    }
  }

  private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    if (privateKey instanceof RSAKey privateRsa && publicKey instanceof RSAKey publicRsa) {
      return privateRsa.getModulus().equals(publicRsa.getModulus());
    }
    String algorithm = publicKey.getAlgorithm();
    Signature signer = Signature.getInstance(algorithm.equals("EC") ? "SHA256withECDSA" : "EdDSA");
    signer.initSign(privateKey);
    signer.update((byte) 0);
    byte[] signature = signer.sign();
    signer.initVerify(publicKey);
    signer.update((byte) 0);
    return signer.verify(signature);
  }

  private static boolean isNodeCertificate(X509Certificate certificate) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns()
          .contains(new Rdn(NODE_UNIT));
    } catch (InvalidNameException error) {
      return false;
    }
  }

  private static X509Certificate[] readCertificates(Path file)
      throws IOException, CertificateException {
    try (InputStream input = new FileInputStream(file.toFile())) {
      byte[] content = input.readAllBytes();
      String text = new String(content, StandardCharsets.UTF_8).replaceAll("\\x{FEFF}", "");
      int blockCount = text.split("\n-----END CERTIFICATE-----", -1).length - 1;
      if (blockCount > 0) { // Otherwise the file may be in DER.
        content = KEY_BLOCK.matcher(text).replaceAll("").getBytes(StandardCharsets.UTF_8);
      }
      X509Certificate[] certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(content))
              .toArray(X509Certificate[]::new);
      if (certificates.length == 0) {
        throw new IOException(file + " has no certificate");
      }
      if (certificates.length < blockCount) { // The factory skips a damaged first line.
        throw new IOException(file + " must contain complete PEM certificates");
      }
      return certificates;
    }
  }
}
