import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.Session;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** Holds many locks, and prints the milliseconds from their deadline to the last loss notice. */
public class MassLoss {
  private static final int LOCK_COUNT = 10_000;

  public static void main(String[] arguments) throws Exception {
    Session session = MeridianClient.connect().createSession();
    List<CompletableFuture<Grant>> grants =
        IntStream.range(0, LOCK_COUNT)
            .mapToObj(index -> session.acquireAsync(List.of("us-east/" + index), CallOptions.DEFAULT))
            .toList();
    CountDownLatch notices = new CountDownLatch(LOCK_COUNT);
    Semaphore neverReleased = new Semaphore(0);
    for (CompletableFuture<Grant> grant : grants) {
      grant.join().onEnd().thenRun(() -> {
        notices.countDown();
        neverReleased.acquireUninterruptibly();
      });
    }
    System.out.println("held");
    while (grants.get(0).join().isValid()) {
      Thread.sleep(1);
    }
    long deadline = System.nanoTime();
    notices.await();
    System.out.println((System.nanoTime() - deadline) / 1_000_000);
    Runtime.getRuntime().halt(0);
  }
}
