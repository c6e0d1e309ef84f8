package io.github.cinderholt.meridian.fence;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Reads the SQL and Lua files that the fences of all languages share. */
final class Resources {
  private Resources() {}

  static String readText(String name) {
    try (InputStream input = Resources.class.getResourceAsStream(name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
