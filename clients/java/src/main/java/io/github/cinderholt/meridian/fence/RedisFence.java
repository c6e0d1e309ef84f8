package io.github.cinderholt.meridian.fence;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.internal.core.Arguments;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Fences Lua scripts on Redis and Valkey, with the same marks as the Go, Python and TypeScript
 * fences. It is as thread-safe as its {@link Evaluator}.
 */
public final class RedisFence {
  private static final String CHECK_SCRIPT = Resources.readText("fence.lua");
  private static final String KEY_PREFIX = "meridian:fence:";
  private static final List<Code> REJECTION_CODES =
      List.of(Code.STALE_TOKEN, Code.INVALID_ARGUMENT, Code.FAILED_PRECONDITION);

  /** Sends EVAL through any Redis library, such as {@code jedis::eval}. */
  @FunctionalInterface
  public interface Evaluator {
    /** Returns the script's result, or throws an exception that has the server's error. */
    Object evaluateScript(String script, List<String> keys, List<String> arguments);
  }

  /** Sends CONFIG GET, which a script cannot, such as {@code jedis::configGet}. */
  @FunctionalInterface
  public interface ConfigReader {
    /** Returns the values of the settings that match {@code pattern}, by name. */
    Map<?, ?> readConfig(String pattern);
  }

  private final Evaluator evaluator;

  /** This is null if the fence allows the loss of marks. */
  private final ConfigReader configReader;

  /**
   * Creates a fence whose calls fail with {@code FAILED_PRECONDITION} if the server can lose marks
   * in a crash, a failover or a flush.
   */
  public RedisFence(Evaluator evaluator, ConfigReader configReader) {
    this.evaluator = Objects.requireNonNull(evaluator, "evaluator");
    this.configReader = Objects.requireNonNull(configReader, "configReader");
  }

  private RedisFence(Evaluator evaluator) {
    this.evaluator = Objects.requireNonNull(evaluator, "evaluator");
    this.configReader = null;
  }

  /**
   * Returns a fence that accepts a server that can lose marks. After such a loss, a stale holder
   * passes until its successor calls again.
   */
  public static RedisFence allowMarkLoss(Evaluator evaluator) {
    return new RedisFence(evaluator);
  }

  /**
   * Raises the marks of {@code locks} to {@code token} and runs {@code script}, as one atomic step,
   * and returns the script's result. The marks stay raised if the script fails.
   *
   * @param script Lua source without a shebang line. It finds {@code keys} in {@code KEYS}, and
   *     {@code arguments} in {@code ARGV}
   * @throws MeridianException with {@code STALE_TOKEN} if {@code token} is below one of the marks.
   *     Nothing has changed then
   */
  public Object runScript(
      List<String> locks, long token, String script, List<String> keys, List<String> arguments) {
    return runScript(locks, Claim.ofExclusive(token), script, keys, arguments);
  }

  /** Runs {@code script} for a grant of any mode. */
  public Object runScript(
      List<String> locks, Claim claim, String script, List<String> keys, List<String> arguments) {
    List<String> allKeys = new ArrayList<>(keys);
    for (String lock : locks) {
      allKeys.add(KEY_PREFIX.concat(lock));
    }
    List<String> allArguments = new ArrayList<>(arguments);
    Stream.of(claim.token(), claim.shared() ? 1 : 0, claim.permits(), claim.slot(), locks.size())
        .forEach(number -> allArguments.add(number.toString()));
    try {
      return evaluateWithSettings(CHECK_SCRIPT.concat(script), allKeys, allArguments);
    } catch (RuntimeException error) {
      throw convertRejection(error);
    }
  }

  /**
   * Raises the marks of {@code locks} to {@code token}. Afterwards no fenced script with a lower
   * token runs. A new holder calls it before its first read.
   *
   * @throws MeridianException with {@code STALE_TOKEN} if {@code token} is below one of the marks
   */
  public void advanceMark(List<String> locks, long token) {
    advanceMark(locks, Claim.ofExclusive(token));
  }

  /** Advances the marks for a grant of any mode, which excludes earlier conflicting grants. */
  public void advanceMark(List<String> locks, Claim claim) {
    Object result = runScript(locks, claim, "return 1", List.of(), List.of());
    Arguments.check(
        result instanceof Number,
        "the evaluator must return the script's result, not queue the script; it returned %s",
        result);
  }

  /** The check asks for the server's settings before it changes anything. */
  private Object evaluateWithSettings(String script, List<String> keys, List<String> arguments) {
    String initialSettings = configReader == null ? "allow-mark-loss" : "unknown";
    try {
      return evaluator.evaluateScript(script, keys, appendArgument(arguments, initialSettings));
    } catch (RuntimeException error) {
      if (findRejectionDetail(error, "UNKNOWN_SETTINGS").isEmpty()) {
        throw error;
      }
    }
    String settings =
        configReader.readConfig("*appendfsync*").entrySet().stream()
            .map(setting -> setting.getKey() + " " + setting.getValue())
            .collect(Collectors.joining(" "));
    return evaluator.evaluateScript(script, keys, appendArgument(arguments, settings));
  }

  private static List<String> appendArgument(List<String> arguments, String last) {
    return Stream.concat(arguments.stream(), Stream.of(last)).toList();
  }

  private static RuntimeException convertRejection(RuntimeException error) {
    for (Code code : REJECTION_CODES) {
      Optional<String> detail = findRejectionDetail(error, code.name());
      if (detail.isPresent()) {
        return new MeridianException(code, detail.get());
      }
    }
    return error;
  }

  /** Frameworks wrap the exception of their Redis library, so this examines each cause. */
  private static Optional<String> findRejectionDetail(RuntimeException error, String code) {
    String prefix = "MERIDIAN_" + code + " ";
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      String message = String.valueOf(cause.getMessage());
      if (message.startsWith(prefix)) {
        return Optional.of(message.substring(prefix.length()));
      }
    }
    return Optional.empty();
  }
}
