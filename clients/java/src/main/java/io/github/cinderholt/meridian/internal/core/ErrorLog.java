package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.Elector;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Logs on a thread of its own, because the application's log may block. It needs no mutex. */
public final class ErrorLog {
  private static final int MAX_QUEUED_RECORDS = 16_384;
  private static final System.Logger LOGGER = System.getLogger(Elector.class.getName());
  private static final ThreadPoolExecutor WRITER =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_QUEUED_RECORDS),
          task -> Scheduler.createThread("log", task),
          new ThreadPoolExecutor.DiscardPolicy());

  private ErrorLog() {}

  public static void logError(String message, Throwable error) {
    try {
      WRITER.execute(() -> LOGGER.log(System.Logger.Level.ERROR, message, error));
    } catch (OutOfMemoryError threadError) {
      // At the limit of threads, the record stays queued until the next one.
    }
  }
}
