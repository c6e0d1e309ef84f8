package io.github.cinderholt.meridian.tools;

import com.google.gson.Gson;
import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.Campaign;
import io.github.cinderholt.meridian.ClientConfig;
import io.github.cinderholt.meridian.Elector;
import io.github.cinderholt.meridian.ElectorConfig;
import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.Lease;
import io.github.cinderholt.meridian.LockState;
import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.PrefixUpdate;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.SessionOptions;
import io.github.cinderholt.meridian.Watch;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Executes the commands of test/conformance/command, one JSON object per line of standard input.
 */
public final class ConformanceDriver {
  private record Command(
      int id,
      String operation,
      int target,
      List<String> paths,
      String text,
      long token,
      long durationMs,
      boolean releaseOnExit,
      boolean shared,
      int permits) {
    Command {
      paths = paths == null ? List.of() : paths;
    }
  }

  /** A campaign that leads. Its handler returns only on the command finishTerm. */
  private record Term(Campaign campaign, Lease lease, CompletableFuture<Void> finished) {}

  private record ElectorHandle(Elector elector, BlockingQueue<Term> terms) {}

  private final Gson gson = new Gson();
  // Both are keyed by command ID.
  private final Map<Integer, Object> outputs = new ConcurrentHashMap<>();
  private final Map<Integer, Thread> threads = new ConcurrentHashMap<>();
  private final MeridianClient client;

  private ConformanceDriver(MeridianClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws InterruptedException {
    ClientConfig config =
        ClientConfig.fromEnvironment().withHostResolver(ConformanceDriver::lookUpHost);
    System.out.println("{}");
    try (MeridianClient client =
        MeridianClient.connect(config, CallOptions.DEFAULT.withWaitForAvailability())) {
      ConformanceDriver driver = new ConformanceDriver(client);
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
          .lines()
          .forEach(driver::startCommand);
    }
  }

  private static InetAddress[] lookUpHost(String host) throws UnknownHostException {
    while (host.equals("hanging.test")) {
      LockSupport.park();
    }
    List<InetAddress> addresses = new ArrayList<>();
    for (String ip : System.getenv("CONFORMANCE_HOST_ADDRESSES").split(",")) {
      addresses.add(InetAddress.getByName(ip));
    }
    return addresses.toArray(InetAddress[]::new);
  }

  private void startCommand(String line) {
    Command command = gson.fromJson(line, Command.class);
    Thread thread = new Thread(() -> printResult(command));
    threads.put(command.id, thread);
    thread.setDaemon(true);
    thread.start();
  }

  private void printResult(Command command) {
    Map<String, Object> result = new HashMap<>(Map.of("id", command.id));
    try {
      Object output = executeCommand(command, outputs.get(command.target));
      if (output != null) {
        outputs.put(command.id, output);
        result.putAll(describeOutput(output));
      }
    } catch (MeridianException error) {
      boolean isCanceledWatch =
          error.getCode() == Code.CLOSED && outputs.get(command.target) instanceof Watch;
      result.put("error", isCanceledWatch ? "CANCELED" : error.getCode().name());
    } catch (InterruptedException error) {
      result.put("error", "CANCELED");
    }
    threads.remove(command.id);
    System.out.println(gson.toJson(result));
  }

  private Object executeCommand(Command command, Object target) throws InterruptedException {
    CallOptions options =
        new CallOptions(null, false, Duration.ZERO, command.shared, command.permits);
    CallOptions acquireOptions = options.withMinHold(Duration.ofMillis(command.durationMs));
    String path = command.paths.isEmpty() ? "" : command.paths.get(0);
    byte[] value = command.text.getBytes(StandardCharsets.UTF_8);
    return switch (command.operation) {
      case "createSession" ->
          client.createSession(
              new SessionOptions(
                  Duration.ofMillis(command.durationMs),
                  command.text,
                  command.releaseOnExit || SessionOptions.DEFAULT.releaseOnExit()));
      case "acquire" -> ((Session) target).acquire(command.paths, acquireOptions);
      case "tryAcquire" ->
          ((Session) target)
              .tryAcquire(command.paths, acquireOptions)
              .orElseThrow(() -> new MeridianException(Code.LOCKED, path));
      case "campaign" -> ((Session) target).campaign(path, value, options);
      case "getRemaining" ->
          (target instanceof Term term ? term.lease : (Lease) target).getRemaining();
      case "waitForEnd" ->
          throw target instanceof Term term
              ? term.campaign.awaitStop()
              : ((Grant) target).onEnd().join();
      case "get" -> client.get(path);
      case "validateToken" -> client.validateToken(path, command.token, options);
      case "watch" -> client.watch(path);
      case "watchPrefix" -> client.watchPrefix(path);
      case "readWatch", "readPrefix" -> ((Watch<?>) target).take();
      case "startElector" -> startElector(command);
      case "readTerm" -> ((ElectorHandle) target).terms.take();
      default -> {
        executeProcedure(command, target);
        yield null;
      }
    };
  }

  private void executeProcedure(Command command, Object target) throws InterruptedException {
    switch (command.operation) {
      case "closeSession" -> ((Session) target).close();
      case "release" -> ((Grant) target).releaseTo(command.text);
      case "proclaim" -> ((Grant) target).proclaim(command.text.getBytes(StandardCharsets.UTF_8));
      case "setElections" -> ((ElectorHandle) target).elector.setElections(command.paths);
      case "closeElector" -> ((ElectorHandle) target).elector.close();
      case "finishTerm" -> ((Term) target).finished.complete(null);
      case "cancel" -> {
        Optional.ofNullable(threads.get(command.target)).ifPresent(Thread::interrupt);
        if (target instanceof Watch<?> watch) {
          watch.close();
        }
      }
      default -> throw new IllegalArgumentException("unknown operation " + command.operation);
    }
  }

  private ElectorHandle startElector(Command command) throws InterruptedException {
    Duration duration = Duration.ofMillis(command.durationMs);
    ElectorConfig.Builder config =
        ElectorConfig.builder(command.paths.get(0), command.text)
            .elections(command.paths.subList(1, command.paths.size()))
            .ttl(duration)
            .shutdownTimeout(duration);
    if (command.releaseOnExit) {
      config.releaseOnExit(true);
    }
    BlockingQueue<Term> terms = new LinkedBlockingQueue<>();
    Campaign.Handler handler =
        campaign -> {
          Term term = new Term(campaign, campaign.awaitLeadership(), new CompletableFuture<>());
          terms.add(term);
          term.finished.join();
        };
    return new ElectorHandle(client.startElector(config.build(), handler), terms);
  }

  private static Map<String, Object> describeOutput(Object output) {
    if (output instanceof Grant grant) {
      return Map.of("token", Long.toString(grant.getToken()), "slot", grant.getSlot());
    } else if (output instanceof Term term) {
      return Map.of(
          "token", Long.toString(term.lease.getToken()), "text", term.campaign.getElection());
    } else if (output instanceof LockState state) {
      return Map.of(
          "token",
          Long.toString(state.token()),
          "text",
          state.value().toStringUtf8(),
          "label",
          state.label(),
          "holderCount",
          state.holderCount(),
          "stale",
          state.stale());
    } else if (output instanceof PrefixUpdate update) {
      List<String> parts = new ArrayList<>(update.restart() ? List.of("restart") : List.of());
      update.locks().forEach(state -> parts.add(state.name() + "=" + state.token()));
      parts.addAll(update.complete() ? List.of("complete") : List.of());
      return Map.of("text", String.join(",", parts), "stale", update.stale());
    }
    return output instanceof Duration duration
        ? Map.of("durationMs", duration.toMillis())
        : Map.of();
  }
}
