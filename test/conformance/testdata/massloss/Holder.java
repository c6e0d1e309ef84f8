import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.Candidacy;
import io.github.cinderholt.meridian.ElectionListener;
import io.github.cinderholt.meridian.ElectorConfig;
import io.github.cinderholt.meridian.Lease;
import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.Session;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** The Java holder of mass_loss_test.go, which describes its arguments and output. */
public class Holder {
  private static final int MAX_SET_SIZE = 10_000;
  private static CountDownLatch unledCount;
  private static AtomicInteger unstoppedCount;

  public static void main(String[] arguments) throws Exception {
    int termCount = Integer.parseInt(arguments[2]);
    unledCount = new CountDownLatch(termCount);
    unstoppedCount = new AtomicInteger(termCount);
    MeridianClient client = MeridianClient.connect();
    for (int start = 0; start < termCount; start += MAX_SET_SIZE) {
      int end = Math.min(termCount, start + MAX_SET_SIZE);
      List<String> elections = IntStream.range(start, end).mapToObj(String::valueOf).toList();
      startHolding(client, arguments[0], arguments[1] + start / MAX_SET_SIZE, elections);
    }
    unledCount.await();
    System.out.println("leading");
    Thread.sleep(Long.MAX_VALUE);
  }

  private static void startHolding(
      MeridianClient client, String form, String setPath, List<String> elections) throws Exception {
    ElectorConfig config = ElectorConfig.builder(setPath, "holder").elections(elections).build();
    switch (form) {
      case "grants" -> {
        Session session = client.createSession();
        elections.stream()
            .map(name -> session.acquireAsync(List.of(setPath + "/" + name), CallOptions.DEFAULT))
            .toList()
            .forEach(
                grant -> {
                  grant.join().addEndListener(cause -> recordStop());
                  unledCount.countDown();
                });
      }
      case "listener" -> client.startElector(config, new Listener());
      case "threads" ->
          client.startElector(
              config,
              campaign -> {
                campaign.awaitLeadership();
                unledCount.countDown();
                campaign.awaitStop();
                recordStop();
              });
      case "interruptions" ->
          client.startElector(
              config,
              campaign -> {
                campaign.awaitLeadership();
                unledCount.countDown();
                try {
                  Thread.sleep(Long.MAX_VALUE);
                } finally {
                  recordStop();
                }
              });
      default -> throw new IllegalArgumentException("unknown form " + form);
    }
  }

  private static void recordStop() {
    if (unstoppedCount.decrementAndGet() == 0) {
      System.out.println(System.currentTimeMillis());
    }
  }

  private static final class Listener implements ElectionListener {
    @Override
    public void onElected(Candidacy candidacy, Lease leadership) {
      unledCount.countDown();
    }

    @Override
    public void onStop(Candidacy candidacy, MeridianException cause) {
      recordStop();
      candidacy.finish();
    }
  }
}
