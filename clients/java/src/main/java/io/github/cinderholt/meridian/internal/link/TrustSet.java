package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.internal.core.Digests;
import io.github.cinderholt.meridian.internal.link.Credentials.Revocation;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/**
 * The authorities of a CA file, less the revoked ones and those that a revoked one has issued. As a
 * checker, it rejects a verified chain that has a revoked certificate.
 */
final class TrustSet extends PKIXCertPathChecker {
  private final Map<Revocation, String> revocations;
  private final Set<TrustAnchor> anchors = new HashSet<>();

  /** The anchors, and their direct and indirect issuers in the file. */
  private final List<X509Certificate> lineages = new ArrayList<>();

  /** Fails if the set is empty. {@code revocations} may grow afterwards. */
  TrustSet(List<X509Certificate> authorities, Map<Revocation, String> revocations)
      throws CertPathValidatorException {
    this.revocations = revocations;
    String lastRevocation = null;
    List<X509Certificate> issuers =
        authorities.stream().filter(each -> !isCrossSignedCopy(each, authorities)).toList();
    for (X509Certificate authority : authorities) {
      List<X509Certificate> lineage = listLineage(authority, issuers);
      lastRevocation = findRevocation(lineage);
      if (lastRevocation == null) {
        anchors.add(new TrustAnchor(authority, null));
        lineages.addAll(lineage);
      }
    }
    if (anchors.isEmpty()) {
      throw new CertPathValidatorException("no authority is trusted: " + lastRevocation);
    }
  }

  TrustManager[] createTrustManagers() throws GeneralSecurityException {
    PKIXBuilderParameters parameters = new PKIXBuilderParameters(anchors, null);
    parameters.setRevocationEnabled(false); // That would require a standard CRL.
    parameters.addCertPathChecker(this);
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    return factory.getTrustManagers();
  }

  /**
   * Describes the revocation of an authority since the set was built, or returns null. The set must
   * then be built again.
   */
  String findRevokedAuthority() {
    return findRevocation(lineages);
  }

  @Override
  public void init(boolean isForward) {}

  @Override
  public boolean isForwardCheckingSupported() {
    return true;
  }

  @Override
  public Set<String> getSupportedExtensions() {
    return Set.of();
  }

  @Override
  public void check(Certificate certificate, Collection<String> unresolvedExtensions)
      throws CertPathValidatorException {
    String revocation = findRevocation(List.of((X509Certificate) certificate));
    if (revocation != null) {
      throw new CertPathValidatorException(revocation);
    }
  }

  /** Describes the first revoked certificate, or returns null. */
  private String findRevocation(List<X509Certificate> certificates) {
    return certificates.stream()
        .map(this::describeRevocation)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private String describeRevocation(X509Certificate certificate) {
    BigInteger serial = certificate.getSerialNumber();
    byte[] digest = Digests.computeSha256(certificate.getIssuerX500Principal().getEncoded());
    String source =
        revocations.getOrDefault(
            new Revocation(serial, null),
            revocations.get(new Revocation(serial, new BigInteger(1, digest, 0, 8))));
    return source == null
        ? null
        : "certificate " + serial.toString(16) + " is revoked in " + source;
  }

  private static List<X509Certificate> listLineage(
      X509Certificate authority, List<X509Certificate> issuers) {
    List<X509Certificate> lineage = new ArrayList<>(List.of(authority));
    for (int index = 0; index < lineage.size(); index++) {
      for (X509Certificate candidate : issuers) {
        if (!lineage.contains(candidate) && isIssuedBy(lineage.get(index), candidate)) {
          lineage.add(candidate);
        }
      }
    }
    return lineage;
  }

  /** What the key of a root's copy has signed leads to that root, also without the copy. */
  private static boolean isCrossSignedCopy(
      X509Certificate certificate, List<X509Certificate> authorities) {
    return !isIssuedBy(certificate, certificate)
        && authorities.stream()
            .anyMatch(root -> isIssuedBy(root, certificate) && isIssuedBy(root, root));
  }

  private static boolean isIssuedBy(X509Certificate certificate, X509Certificate issuer) {
    if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
      return false;
    }
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException error) {
      return false;
    }
  }
}
