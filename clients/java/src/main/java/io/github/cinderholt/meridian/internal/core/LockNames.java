package io.github.cinderholt.meridian.internal.core;

import java.util.ArrayList;
import java.util.List;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;

/** One or more locks of a namespace. */
public record LockNames(String namespace, String name, List<String> additionalNames) {
  static final int MAX_NAMESPACE_SIZE = 63;
  private static final int MAX_LOCKS_PER_ACQUISITION = 32;

  /** Splits {@code namespace/name} at its first slash. */
  public static LockNames parsePath(String path) {
    int index = path.indexOf('/');
    Arguments.check(index >= 0, "path \"%.80s\" must have the form NAMESPACE/NAME", path);
    return new LockNames(
        Arguments.checkText("namespace", path.substring(0, index), MAX_NAMESPACE_SIZE),
        Arguments.checkText("name", path.substring(index + 1), Arguments.MAX_NAME_SIZE),
        List.of());
  }

  static LockNames parsePaths(List<String> paths) {
    Arguments.checkRange("path count", paths.size(), 1, MAX_LOCKS_PER_ACQUISITION);
    LockNames first = parsePath(paths.get(0));
    Arguments.checkName("name", first.name);
    List<String> additionalNames = new ArrayList<>();
    for (String path : paths.subList(1, paths.size())) {
      LockNames other = parsePath(path);
      Arguments.check(
          other.namespace.equals(first.namespace),
          "paths must share a namespace, not \"%s\" and \"%s\"",
          first.namespace,
          other.namespace);
      Arguments.checkName("name", other.name);
      Arguments.check(
          paths.indexOf(path) == paths.lastIndexOf(path), "path \"%s\" must not occur twice", path);
      additionalNames.add(other.name);
    }
    return new LockNames(first.namespace, first.name, additionalNames);
  }

  public Request.Builder createRequest(Operation operation) {
    return Request.newBuilder()
        .setOperation(operation)
        .setNamespace(namespace)
        .setName(name)
        .addAllAdditionalNames(additionalNames);
  }
}
