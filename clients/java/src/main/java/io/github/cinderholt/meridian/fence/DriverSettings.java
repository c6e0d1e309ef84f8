package io.github.cinderholt.meridian.fence;

import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.AutoSave;

/** Overrides the settings of pgjdbc under which the fence's statements fail. */
final class DriverSettings {
  /** The driver is an optional dependency, so its classes are loaded only if they exist. */
  private static final boolean HAS_PGJDBC = hasClass("org.postgresql.PGConnection");

  interface Action {
    void run() throws SQLException;
  }

  private DriverSettings() {}

  /**
   * Runs {@code action} without automatic savepoints, which the check rejects, and without named
   * statements, which a pooler in transaction mode shares among clients.
   */
  static void runWithOverrides(Connection connection, Action action) throws SQLException {
    if (!HAS_PGJDBC || !connection.isWrapperFor(PGConnection.class)) {
      action.run();
      return;
    }
    PGConnection driver = connection.unwrap(PGConnection.class);
    AutoSave autosave = driver.getAutosave();
    int prepareThreshold = driver.getPrepareThreshold();
    try {
      driver.setAutosave(AutoSave.NEVER);
      driver.setPrepareThreshold(0);
      action.run();
    } finally {
      driver.setAutosave(autosave);
      driver.setPrepareThreshold(prepareThreshold);
    }
  }

  /** The statement BEGIN opens a transaction even in auto-commit mode. */
  static boolean isInTransaction(Connection connection) throws SQLException {
    return HAS_PGJDBC
        && connection.isWrapperFor(BaseConnection.class)
        && connection.unwrap(BaseConnection.class).getTransactionState() != TransactionState.IDLE;
  }

  private static boolean hasClass(String name) {
    try {
      Class.forName(name);
      return true;
    } catch (ClassNotFoundException absent) {
      return false;
    }
  }
}
