package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the first Java program of each adapter's page. */
class ExamplesTest extends ServerFixture {
  private static final Pattern PROGRAM = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);

  @ParameterizedTest
  @ValueSource(strings = {"java-lock.md", "spring-integration.md", "shedlock.md", "telemetry.md"})
  void examplePrintsAToken(String page, @TempDir Path directory) throws Exception {
    Matcher program = PROGRAM.matcher(Files.readString(Path.of("../../../../docs/using", page)));
    assertTrue(program.find());
    Path source = Files.writeString(directory.resolve("Example.java"), program.group(1));
    assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()));
    String classPath = directory + File.pathSeparator + System.getProperty("java.class.path");
    Path log = directory.resolve("output.log");
    Process process =
        createJvm("-cp", classPath, "Example")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertEquals(0, process.waitFor(), Files.readString(log));
      assertTrue(Files.readString(log).matches("(?s).* token \\d+\n.*"), Files.readString(log));
    } finally {
      process.destroyForcibly();
    }
  }
}
