package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.spring.LeaderContext;
import io.github.cinderholt.meridian.spring.MeridianLeaderInitiator;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.event.EventListener;
import org.springframework.context.support.DefaultLifecycleProcessor;
import org.springframework.integration.config.EnableIntegration;
import org.springframework.integration.dsl.IntegrationFlow;
import org.springframework.integration.dsl.Pollers;
import org.springframework.integration.leader.Context;
import org.springframework.integration.leader.DefaultCandidate;
import org.springframework.integration.leader.event.OnGrantedEvent;
import org.springframework.integration.leader.event.OnRevokedEvent;

/** Ends the term of a {@link MeridianLeaderInitiator} in each way that leaves work running. */
class SpringReleaseTest extends ServerFixture {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @EnableIntegration
  static class Integration {}

  /** Fails at each revocation, because the term has no token by then. */
  static class TokenLogger {
    @EventListener
    void logToken(OnRevokedEvent event) {
      ((LeaderContext) event.getContext()).getToken();
    }
  }

  record Matcher(BlockingQueue<String> events) {
    @EventListener
    void startMatching(OnGrantedEvent event) {
      events.add("start");
    }

    @EventListener
    void stopMatching(OnRevokedEvent event) {
      events.add("stop");
    }
  }

  /** Takes a role, and stops its work by exiting. A line of input makes it yield. */
  static final class ExitingLeader {
    @EventListener
    void startWork(OnGrantedEvent event) {
      System.out.println("start");
    }

    @EventListener
    void exitProcess(OnRevokedEvent event) {
      System.exit(1);
    }

    public static void main(String[] arguments) throws Exception {
      MeridianClient client = MeridianClient.connect();
      MeridianLeaderInitiator initiator =
          new MeridianLeaderInitiator(
              client.createSession(), "test", new DefaultCandidate("id", arguments[0]));
      DefaultLifecycleProcessor processor = new DefaultLifecycleProcessor();
      processor.setTimeoutPerShutdownPhase(Long.MAX_VALUE);
      AnnotationConfigApplicationContext context = new AnnotationConfigApplicationContext();
      context.registerBean("lifecycleProcessor", DefaultLifecycleProcessor.class, () -> processor);
      context.registerBean(MeridianClient.class, () -> client);
      context.registerBean(MeridianLeaderInitiator.class, () -> initiator);
      context.registerBean(ExitingLeader.class);
      context.registerShutdownHook();
      context.refresh();
      System.in.read();
      initiator.getContext().yield();
    }
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void throwUnchecked(Throwable error) throws T {
    throw (T) error;
  }

  private AnnotationConfigApplicationContext createContext() {
    AnnotationConfigApplicationContext context = new AnnotationConfigApplicationContext();
    context.registerBean(
        MeridianLeaderInitiator.class,
        () ->
            new MeridianLeaderInitiator(
                session, NAMESPACE, new DefaultCandidate("id", name), STOP_TIMEOUT));
    return context;
  }

  private void queueSuccessor() throws Exception {
    session
        .acquireAsync(List.of(path), CallOptions.DEFAULT)
        .thenRun(() -> events.add("successor"));
    waitUntil(() -> client.get(path).waiterCount() == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageOfAnEndpointEndsBeforeTheSuccessorStarts(boolean closesContext) throws Exception {
    CompletableFuture<Void> revocation = new CompletableFuture<>();
    Runnable handleMessage =
        () -> {
          events.add("start");
          revocation.join();
          new CompletableFuture<>().completeOnTimeout(null, 300, TimeUnit.MILLISECONDS).join();
          events.add("stop");
        };
    try (AnnotationConfigApplicationContext context = createContext()) {
      context.register(Integration.class);
      context.registerBean(
          IntegrationFlow.class,
          () ->
              IntegrationFlow.fromSupplier(
                      () -> name,
                      endpoint ->
                          endpoint
                              .role(name)
                              .autoStartup(false)
                              .poller(Pollers.fixedDelay(Duration.ofHours(1))))
                  .handle(message -> handleMessage.run())
                  .get());
      context.addApplicationListener(
          event -> {
            if (event instanceof OnRevokedEvent) {
              revocation.complete(null);
            }
          });
      context.refresh();
      assertEquals("start", events.take());
      queueSuccessor();
      if (closesContext) {
        context.close();
      } else {
        context.getBean(MeridianLeaderInitiator.class).getContext().yield();
      }
      assertEquals(List.of("stop", "successor"), List.of(events.take(), events.take()));
    }
  }

  @Test
  void failedListenerKeepsNoOtherFromStoppingItsWork() throws Exception {
    try (AnnotationConfigApplicationContext context = createContext()) {
      context.registerBean(TokenLogger.class);
      context.registerBean(Matcher.class, () -> new Matcher(events));
      context.refresh();
      assertEquals("start", events.take());
      queueSuccessor();
      context.getBean(MeridianLeaderInitiator.class).getContext().yield();
      assertEquals("stop", events.take());
      assertEquals("successor", events.take());
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {IOException.class, InterruptedException.class, LinkageError.class})
  void candidateCampaignsAgainAfterAnyThrowable(Class<? extends Throwable> type) throws Exception {
    Throwable failure = type.getConstructor().newInstance();
    AtomicInteger termCount = new AtomicInteger();
    DefaultCandidate candidate =
        new DefaultCandidate("id", name) {
          @Override
          public void onGranted(Context context) {
            termCount.incrementAndGet();
            throwUnchecked(failure);
          }

          @Override
          public void onRevoked(Context context) {
            throwUnchecked(failure);
          }
        };
    MeridianLeaderInitiator initiator = new MeridianLeaderInitiator(session, NAMESPACE, candidate);
    initiator.start();
    waitUntil(() -> termCount.get() >= 2 || !initiator.isRunning());
    assertTrue(initiator.isRunning());
    initiator.stop();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exitInAListenerEndsTheProcessAndLetsTheTermExpire(boolean isTerminated) throws Exception {
    Process leader =
        createJvm(ExitingLeader.class.getName(), name)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (BufferedReader output = leader.inputReader()) {
      assertEquals("start", output.readLine());
      if (isTerminated) {
        leader.toHandle().destroy();
      } else {
        leader.outputWriter().append("\n").flush();
      }
      assertTrue(leader.waitFor(30, TimeUnit.SECONDS), "the shutdown waits for the listener");
      assertTrue(client.get(path).held());
    } finally {
      leader.destroyForcibly();
    }
  }
}
