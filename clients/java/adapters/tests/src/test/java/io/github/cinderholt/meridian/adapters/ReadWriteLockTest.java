package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.fence.Claim;
import io.github.cinderholt.meridian.fence.RedisFence;
import io.github.cinderholt.meridian.fence.ValkeyServer;
import io.github.cinderholt.meridian.locks.FencedLock;
import io.github.cinderholt.meridian.locks.FencedReadWriteLock;
import io.github.cinderholt.meridian.locks.MeridianLocks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

class ReadWriteLockTest extends ServerFixture {
  private static final int WRITER_WEIGHT = 1000;

  private FencedReadWriteLock createLock(Session owner) {
    return new MeridianLocks(owner, NAMESPACE).getReadWriteLock(name);
  }

  @Test
  void readersShareTheLockAndReenterPastAWaitingWriter() throws Exception {
    FencedLock reader = createLock(session).readLock();
    reader.lock();
    Claim claim = reader.getClaim();
    assertTrue(claim.shared());
    for (long timeoutMs : List.of(0L, 1L, 5000L)) {
      Future<Integer> holderCount =
          startThread(
              () -> {
                assertTrue(reader.tryLock(timeoutMs, TimeUnit.MILLISECONDS));
                try {
                  return client.get(path).holderCount();
                } finally {
                  reader.unlock();
                }
              });
      assertEquals(2, holderCount.get());
    }

    Future<Grant> writer = startThread(() -> session.acquire(path));
    waitUntil(() -> client.get(path).waiterCount() == 1);
    assertFalse(startThread(reader::tryLock).get());
    reader.lock();
    reader.unlock();
    assertEquals(claim, reader.getClaim());
    assertFalse(writer.isDone());
    reader.unlock();
    assertTrue(writer.get().getToken() > claim.token());
  }

  @Test
  void writerKeepsItsGrantUntilItHasUnlockedBothLocks() throws Exception {
    FencedReadWriteLock lock = createLock(session);
    lock.writeLock().lock();
    assertThrows(IllegalMonitorStateException.class, lock.readLock()::unlock);
    Claim claim = lock.writeLock().getClaim();
    lock.readLock().lock();
    lock.writeLock().unlock();
    assertFalse(lock.writeLock().isHeldByCurrentThread());
    assertEquals(Claim.ofExclusive(claim.token()), lock.readLock().getClaim());
    assertEquals(claim.token(), client.get(path).token());
    lock.readLock().unlock();
    assertFalse(client.get(path).held());
  }

  @Test
  void readerCannotTakeTheWriteLock() throws Exception {
    FencedReadWriteLock lock = createLock(session);
    lock.readLock().lock();
    assertThrows(IllegalMonitorStateException.class, lock.writeLock()::lock);
    assertThrows(IllegalMonitorStateException.class, lock.writeLock()::getToken);
    assertThrows(IllegalMonitorStateException.class, lock.writeLock()::unlock);
    lock.readLock().unlock();
    assertTrue(lock.writeLock().tryLock());
    lock.writeLock().unlock();
  }

  @Test
  void writersOverlapNobodyWithinOrAcrossInstances() throws Exception {
    List<FencedReadWriteLock> instances =
        List.of(createLock(session), createLock(client.createSession()));
    AtomicInteger totalWeight = new AtomicInteger();
    List<Future<Void>> workers = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      FencedReadWriteLock instance = instances.get(index % 2);
      workers.add(
          startThread(
              () -> {
                for (int cycle = 0; cycle < 20; cycle++) {
                  boolean isWriter = cycle % 4 == 0;
                  FencedLock lock = isWriter ? instance.writeLock() : instance.readLock();
                  int weight = isWriter ? WRITER_WEIGHT : 1;
                  lock.lock();
                  try {
                    assertTrue(totalWeight.addAndGet(weight) <= WRITER_WEIGHT);
                    Thread.sleep(1);
                  } finally {
                    totalWeight.addAndGet(-weight);
                    lock.unlock();
                  }
                }
                return null;
              }));
    }
    for (Future<Void> worker : workers) {
      worker.get();
    }
  }

  @Test
  void cutOffReaderStopsBeforeTheWriterStartsAndIsFenced() throws Exception {
    try (Proxy proxy = new Proxy();
        ValkeyServer valkey = new ValkeyServer();
        Jedis jedis = valkey.connect()) {
      FencedLock reader = createLock(proxy.client.createSession(Application.SHORT_TTL)).readLock();
      reader.lock();
      Claim stale = reader.getClaim();
      AtomicBoolean hasReaderStopped = new AtomicBoolean();
      FencedLock writer = createLock(session).writeLock();
      Future<Claim> successor =
          startThread(
              () -> {
                writer.lock();
                try {
                  assertTrue(hasReaderStopped.get());
                  return writer.getClaim();
                } finally {
                  writer.unlock();
                }
              });
      proxy.setCut(true);
      assertThrows(InterruptedException.class, () -> Thread.sleep(60_000));
      hasReaderStopped.set(true);
      assertFails(Code.LOCK_LOST, reader::getClaim);
      assertFails(Code.LOCK_LOST, reader::unlock);

      RedisFence fence = new RedisFence(jedis::eval, jedis::configGet);
      fence.advanceMark(List.of(path), successor.get());
      assertFails(Code.STALE_TOKEN, () -> fence.advanceMark(List.of(path), stale));
      proxy.setCut(false);
    }
  }
}
