package io.github.cinderholt.meridian.fence;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.internal.core.Arguments;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;

/**
 * Fences PostgreSQL transactions over JDBC, with the same table {@code meridian.meridian_fence} as
 * the Go and Python fences.
 */
public final class PostgresFence {
  /** The statement that {@link #createTable} runs, for use in a migration tool. */
  public static final String SCHEMA = Resources.readText("schema.sql");

  /** The SQLSTATEs of a missing table, schema and function. */
  private static final List<String> UNDEFINED_OBJECTS = List.of("42P01", "3F000", "42883");

  private static final String RAISE_MODE_MARKS =
      Resources.readText("raise_mode_marks.sql").replaceAll("\\$\\d", "?");
  private static final String RAISE_MARK =
      Resources.readText("raise_mark.sql").replaceAll("\\$\\d", "?");

  /**
   * After a rollback, the caller's next statement would start a transaction that is not fenced. So
   * this leaves an aborted transaction, without a savepoint from which it could continue.
   */
  private static final String ABORT_TRANSACTION =
      "ROLLBACK AND CHAIN; DO $$ BEGIN RAISE 'the fencing check has failed'; END $$";

  /** As a statement, the commit has warnings of its own. It leaves an empty transaction open. */
  private static final String COMMIT_REPLICATED =
      "SET LOCAL synchronous_commit = remote_apply; SET LOCAL client_min_messages = warning;"
          + " COMMIT AND CHAIN";

  private interface Work {
    void run(Statement statement) throws SQLException;
  }

  private PostgresFence() {}

  /**
   * Fences the connection's transaction for an exclusive grant. Call it first in the transaction;
   * inside a savepoint it fails.
   *
   * <p>It waits for other fenced transactions on {@code lock}, raises the mark to {@code token},
   * and blocks other holders until the transaction ends. After any failure the transaction can only
   * be rolled back.
   *
   * @throws MeridianException with {@code STALE_TOKEN} if {@code token} is below the mark
   */
  public static void checkToken(Connection connection, String lock, long token)
      throws SQLException {
    checkToken(connection, lock, Claim.ofExclusive(token));
  }

  /**
   * Fences the connection's transaction for a grant of any mode. It waits for and blocks only the
   * transactions of conflicting grants, provided that {@code advanceMark} has committed {@code
   * claim}. Otherwise it also blocks the first check of every other grant of {@code lock}.
   */
  public static void checkToken(Connection connection, String lock, Claim claim)
      throws SQLException {
    DriverSettings.runWithOverrides(connection, () -> raiseMarkOrAbort(connection, lock, claim));
  }

  private static void raiseMarkOrAbort(Connection connection, String lock, Claim claim)
      throws SQLException {
    try {
      Arguments.check(!connection.getAutoCommit(), "connection must not be in auto-commit mode");
      raiseMark(connection, lock, claim);
    } catch (SQLException | RuntimeException | Error error) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(ABORT_TRANSACTION);
      } catch (SQLException expected) {
        // The statement exists to fail.
      }
      throw error;
    }
  }

  /**
   * Commits {@link #checkToken} in a transaction of its own, and waits until the synchronous
   * standbys have applied it. {@code connection} must be in auto-commit mode.
   *
   * <p>Afterwards no fenced transaction with a lower token can commit. A new holder calls it before
   * any read that is not part of a fenced transaction that commits. After a failure other than
   * {@code STALE_TOKEN}, call it again.
   */
  public static void advanceMark(Connection connection, String lock, long token)
      throws SQLException {
    advanceMark(connection, lock, Claim.ofExclusive(token));
  }

  /** Advances the marks for a grant of any mode, which excludes earlier conflicting grants. */
  public static void advanceMark(Connection connection, String lock, Claim claim)
      throws SQLException {
    runTransaction(
        connection,
        statement -> {
          raiseMark(connection, lock, claim);
          statement.execute(COMMIT_REPLICATED);
          // If the wait is canceled, PostgreSQL reports a successful commit with a warning.
          SQLWarning warning = statement.getWarnings();
          if (warning != null) {
            throw new MeridianException(
                Code.UNAVAILABLE, "the commit may not be replicated: " + warning.getMessage());
          }
        });
  }

  /**
   * Creates the table {@code meridian.meridian_fence} and its schema, unless they exist. Concurrent
   * calls are safe. {@code connection} must be in auto-commit mode.
   *
   * @throws SQLException if either belongs to a role other than the caller, the database's owner or
   *     a superuser; or, with the statement that moves them, while the marks of version 0.6.0 or
   *     older may be in another schema
   */
  public static void createTable(Connection connection) throws SQLException {
    runTransaction(connection, statement -> statement.execute(SCHEMA));
  }

  private static void runTransaction(Connection connection, Work work) throws SQLException {
    Arguments.check(
        connection.getAutoCommit() && !DriverSettings.isInTransaction(connection),
        "connection must be idle in auto-commit mode, because the call commits a transaction");
    DriverSettings.runWithOverrides(connection, () -> commitWork(connection, work));
  }

  private static void commitWork(Connection connection, Work work) throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
      work.run(statement);
      connection.commit();
    } finally {
      if (!connection.isClosed()) {
        try {
          connection.rollback();
        } finally {
          connection.setAutoCommit(true);
        }
      }
    }
  }

  private static void raiseMark(Connection connection, String lock, Claim claim)
      throws SQLException {
    Arguments.check(!lock.isEmpty(), "lock must not be empty");
    claim.validate();
    boolean isExclusive = !claim.shared() && claim.permits() == 0;
    try (PreparedStatement statement =
        connection.prepareStatement(isExclusive ? RAISE_MARK : RAISE_MODE_MARKS)) {
      statement.setString(1, lock);
      statement.setLong(2, claim.token());
      if (!isExclusive) {
        statement.setInt(3, claim.permits());
        statement.setInt(4, claim.slot());
      }
      ResultSet row = statement.executeQuery();
      row.next();
      String rejection = row.getString(3);
      if (rejection != null) {
        throw new MeridianException(Code.FAILED_PRECONDITION, rejection);
      }
      Arguments.check(
          !row.getBoolean(2),
          "connection must not be inside a savepoint, whose rollback would undo the check");
      long mark = row.getLong(1);
      if (claim.token() < mark) {
        throw new MeridianException(
            Code.STALE_TOKEN,
            "token %s for lock \"%s\" is below the high-water mark %s"
                .formatted(claim.token(), lock, mark));
      }
    } catch (SQLException error) {
      if (UNDEFINED_OBJECTS.contains(String.valueOf(error.getSQLState()))) {
        throw new MeridianException(
            Code.FAILED_PRECONDITION,
            "table meridian.meridian_fence is missing or outdated; call createTable as its owner,"
                + " who needs the privilege CREATE on schema meridian");
      }
      throw error;
    }
  }
}
