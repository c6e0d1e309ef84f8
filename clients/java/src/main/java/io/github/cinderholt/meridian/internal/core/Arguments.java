package io.github.cinderholt.meridian.internal.core;

import com.google.protobuf.ByteString;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * The gateway validates every request. These checks cover what it could not answer: a value that
 * cannot be encoded, or that is large enough to cost the connection. They also cover the names of
 * an acquisition, whose CANCEL would be rejected and repeated indefinitely.
 */
public final class Arguments {
  public static final int MAX_NAME_SIZE = 512;
  public static final int MAX_PERMITS = 10_000;
  private static final int MAX_LABEL_SIZE = 128;
  private static final int MAX_VALUE_SIZE = 4096;
  private static final Duration MAX_MIN_HOLD = Duration.ofDays(1);

  private Arguments() {}

  public static void check(boolean isValid, String format, Object... values) {
    if (!isValid) {
      throw new MeridianException(Code.INVALID_ARGUMENT, format.formatted(values));
    }
  }

  public static void checkRange(String parameter, long value, long minimum, long maximum) {
    check(
        minimum <= value && value <= maximum,
        "%s (%s) must be from %s to %s",
        parameter,
        value,
        minimum,
        maximum);
  }

  public static String checkText(String parameter, String text, int maxSize) {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    check(
        encoded.length <= maxSize,
        "%s has %s bytes, above the limit of %s",
        parameter,
        encoded.length,
        maxSize);
    // UTF-8 encoding replaces a lone surrogate, and so gives distinct strings the same encoding.
    check(
        new String(encoded, StandardCharsets.UTF_8).equals(text),
        "%s \"%s\" must not contain a lone surrogate",
        parameter,
        text);
    return text;
  }

  public static void checkName(String parameter, String name) {
    check(
        !name.isEmpty() && name.chars().noneMatch(Character::isISOControl),
        "%s \"%s\" must not be empty or contain control characters",
        parameter,
        name);
  }

  public static String checkLabel(String label) {
    return checkText("label", label, MAX_LABEL_SIZE);
  }

  /** Rounds up to milliseconds. */
  static int encodeMinHold(Duration minHold) {
    check(
        !minHold.isNegative() && minHold.compareTo(MAX_MIN_HOLD) <= 0,
        "minHold (%s) must be from zero to %s",
        minHold,
        MAX_MIN_HOLD);
    return (int) minHold.plusMillis(1).minusNanos(1).toMillis();
  }

  public static ByteString copyValue(byte[] value) {
    checkRange("value size in bytes", value.length, 0, MAX_VALUE_SIZE);
    return ByteString.copyFrom(value);
  }
}
