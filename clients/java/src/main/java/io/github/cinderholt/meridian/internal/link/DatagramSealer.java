package io.github.cinderholt.meridian.internal.link;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts and authenticates the datagrams of one connection. It opens each at most once, and none
 * after a later one (docs/design/datagrams.md). It is not safe for concurrent use.
 */
final class DatagramSealer {
  static final int SECRET_SIZE = 40;
  static final int HEADER_SIZE = 16;
  static final int TAG_SIZE = 16;

  /** A key seals 2^EPOCH_SHIFT datagrams. */
  static final int EPOCH_SHIFT = 22;

  private static final int ID_SIZE = 8;
  private static final int NONCE_SIZE = 12;
  private static final int KEY_SIZE = 16;

  private final byte[] id;
  private final String ownName;
  private final String peerName;
  private final Mac keyDerivation = Mac.getInstance("HmacSHA256");
  private final Cipher sendCipher = Cipher.getInstance("AES/GCM/NoPadding");
  private final Cipher receiveCipher = Cipher.getInstance("AES/GCM/NoPadding");
  private SecretKeySpec sendKey;
  private SecretKeySpec receiveKey;

  /** The numbers of the latest datagrams. The first has number 1. */
  long sentNumber;

  long receivedNumber;

  /** Counts the numbers below {@link #receivedNumber} that were not opened. */
  int skippedCount;

  /** The names are {@code client} and {@code gateway}. */
  DatagramSealer(byte[] secret, String ownName, String peerName) throws GeneralSecurityException {
    id = Arrays.copyOf(secret, ID_SIZE);
    this.ownName = ownName;
    this.peerName = peerName;
    keyDerivation.init(new SecretKeySpec(secret, ID_SIZE, SECRET_SIZE - ID_SIZE, "HmacSHA256"));
    sendKey = deriveKey(ownName, 0);
    receiveKey = deriveKey(peerName, 0);
  }

  byte[] seal(byte[] plaintext) {
    if (++sentNumber % (1L << EPOCH_SHIFT) == 0) {
      sendKey = deriveKey(ownName, sentNumber);
    }
    byte[] datagram = new byte[HEADER_SIZE + plaintext.length + TAG_SIZE];
    ByteBuffer.wrap(datagram).put(id).putLong(sentNumber);
    try {
      initialize(sendCipher, Cipher.ENCRYPT_MODE, sendKey, datagram);
      sendCipher.doFinal(plaintext, 0, plaintext.length, datagram, HEADER_SIZE);
    } catch (GeneralSecurityException error) {
      throw new IllegalStateException("AES-GCM has rejected a valid key or nonce", error);
    }
    return datagram;
  }

  /** Returns the plaintext of the first {@code size} bytes, or null if they are not valid. */
  byte[] open(byte[] datagram, int size) {
    if (size < HEADER_SIZE + TAG_SIZE) {
      return null;
    }
    long number = ByteBuffer.wrap(datagram).getLong(ID_SIZE);
    long epochDifference = (number >> EPOCH_SHIFT) - (receivedNumber >> EPOCH_SHIFT);
    if (number <= receivedNumber || epochDifference > 1) {
      return null;
    }
    SecretKeySpec key = epochDifference == 0 ? receiveKey : deriveKey(peerName, number);
    byte[] plaintext;
    try {
      initialize(receiveCipher, Cipher.DECRYPT_MODE, key, datagram);
      plaintext = receiveCipher.doFinal(datagram, HEADER_SIZE, size - HEADER_SIZE);
    } catch (GeneralSecurityException error) {
      return null;
    }
    skippedCount += (int) (number - receivedNumber - 1);
    receivedNumber = number;
    receiveKey = key;
    return plaintext;
  }

  private static void initialize(Cipher cipher, int mode, SecretKeySpec key, byte[] datagram)
      throws GeneralSecurityException {
    int tagBitCount = TAG_SIZE * Byte.SIZE;
    cipher.init(
        mode,
        key,
        new GCMParameterSpec(tagBitCount, datagram, HEADER_SIZE - NONCE_SIZE, NONCE_SIZE));
    cipher.updateAAD(datagram, 0, HEADER_SIZE);
  }

  /** Computes the first block of HKDF-Expand, which the JDK lacks before version 25. */
  private SecretKeySpec deriveKey(String senderName, long number) {
    String info = "meridian " + senderName + " " + (number >> EPOCH_SHIFT);
    keyDerivation.update(info.getBytes(StandardCharsets.US_ASCII));
    return new SecretKeySpec(keyDerivation.doFinal(new byte[] {1}), 0, KEY_SIZE, "AES");
  }
}
