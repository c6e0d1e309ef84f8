package io.github.cinderholt.meridian.tools;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.fence.Claim;
import io.github.cinderholt.meridian.fence.PostgresFence;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Executes the lines of test/conformance/fence_test.go: FenceDriver AUTOSAVE PORT. */
public final class FenceDriver {
  private FenceDriver() {}

  public static void main(String[] arguments) throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:" + arguments[1] + "/postgres?user=postgres&sslmode=disable";
    try (Connection connection = DriverManager.getConnection(url + "&autosave=" + arguments[0])) {
      connection.setAutoCommit(false);
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
          .lines()
          .forEach(line -> System.out.println(executeLine(connection, line)));
    }
  }

  private static String executeLine(Connection connection, String line) {
    String[] words = line.split(" ");
    try {
      switch (words[0]) {
        case "autocommit" -> connection.setAutoCommit(true);
        case "check" -> PostgresFence.checkToken(connection, words[1], parseClaim(words));
        case "create", "advance" -> runOwnTransaction(connection, words);
        default -> {
          if (line.equals("ROLLBACK")) {
            connection.rollback(); // With autosave, a SAVEPOINT would precede the statement.
          } else {
            connection.createStatement().execute(line);
          }
        }
      }
      return "OK";
    } catch (MeridianException error) {
      return error.getCode().name();
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }

  private static Claim parseClaim(String[] words) {
    long token = Long.parseLong(words[2]);
    return words.length == 3
        ? Claim.ofExclusive(token)
        : new Claim(
            token,
            Boolean.parseBoolean(words[3]),
            Integer.parseInt(words[4]),
            Integer.parseInt(words[5]));
  }

  private static void runOwnTransaction(Connection connection, String[] words) throws SQLException {
    boolean wasAutoCommit = connection.getAutoCommit();
    connection.setAutoCommit(true);
    try {
      if (words.length == 1) {
        PostgresFence.createTable(connection);
      } else {
        PostgresFence.advanceMark(connection, words[1], parseClaim(words));
      }
    } finally {
      connection.setAutoCommit(wasAutoCommit);
    }
  }
}
