package io.github.cinderholt.meridian.internal.core;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash function of host affinity, election lists and certificate issuers. */
public final class Digests {
  private Digests() {}

  public static byte[] computeSha256(String text) {
    return computeSha256(text.getBytes(StandardCharsets.UTF_8));
  }

  public static byte[] computeSha256(byte[] data) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(data);
    } catch (NoSuchAlgorithmException error) {
      throw new AssertionError("every Java platform has SHA-256", error);
    }
  }
}
