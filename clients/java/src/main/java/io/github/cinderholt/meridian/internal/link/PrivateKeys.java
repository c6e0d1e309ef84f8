package io.github.cinderholt.meridian.internal.link;

import java.io.ByteArrayOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads unencrypted PEM keys in PKCS #8, and in PKCS #1 and SEC 1, which the JDK cannot parse. */
final class PrivateKeys {
  /** An encrypted key has another label, or headers with a hyphen. */
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN (RSA |EC )?PRIVATE KEY-----([^-]+)-----END");

  private static final byte[] DER_ZERO = {0x02, 0x01, 0x00};
  private static final int DER_OCTET_STRING = 0x04;
  private static final int DER_SEQUENCE = 0x30;
  private static final int DER_LONG_LENGTH = 0x80;

  private PrivateKeys() {}

  /** {@code publicKey} is that of the key's certificate. */
  static PrivateKey readKey(Path file, PublicKey publicKey)
      throws IOException, GeneralSecurityException {
    Matcher block;
    try (InputStream input = new FileInputStream(file.toFile())) {
      block = BLOCK.matcher(new String(input.readAllBytes(), StandardCharsets.US_ASCII));
    }
    if (!block.find()) {
      throw new IOException(file + " has no unencrypted PEM private key");
    }
    byte[] key = Base64.getMimeDecoder().decode(block.group(2));
    if (block.group(1) != null) { // PKCS #8 wraps both other formats, and adds the algorithm.
      key = encode(DER_SEQUENCE, DER_ZERO, getAlgorithm(publicKey), encode(DER_OCTET_STRING, key));
    }
    try {
      return KeyFactory.getInstance(publicKey.getAlgorithm())
          .generatePrivate(new PKCS8EncodedKeySpec(key));
    } catch (InvalidKeySpecException error) {
      String detail = " has no valid " + publicKey.getAlgorithm() + " key for its certificate";
      throw new IOException(file + detail, error);
    }
  }

  /** Returns the first element of a SubjectPublicKeyInfo. */
  private static byte[] getAlgorithm(PublicKey publicKey) {
    ByteBuffer info = ByteBuffer.wrap(publicKey.getEncoded());
    readHeader(info);
    int start = info.position();
    int length = readHeader(info);
    return Arrays.copyOfRange(info.array(), start, info.position() + length);
  }

  /** Reads the tag and the length of a DER element, and returns the length. */
  private static int readHeader(ByteBuffer input) {
    int first = input.getShort() & 0xff;
    int length = first < DER_LONG_LENGTH ? first : 0;
    for (int remainingCount = first - DER_LONG_LENGTH; remainingCount > 0; remainingCount--) {
      length = length << Byte.SIZE | Byte.toUnsignedInt(input.get());
    }
    return length;
  }

  private static byte[] encode(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    ByteArrayOutputStream element = new ByteArrayOutputStream();
    element.write(tag);
    if (length >= DER_LONG_LENGTH) {
      int byteCount = Integer.BYTES - Integer.numberOfLeadingZeros(length) / Byte.SIZE;
      element.write(DER_LONG_LENGTH | byteCount);
      for (int index = byteCount - 1; index > 0; index--) {
        element.write(length >> Byte.SIZE * index);
      }
    }
    element.write(length);
    Arrays.stream(parts).forEach(element::writeBytes);
    return element.toByteArray();
  }
}
