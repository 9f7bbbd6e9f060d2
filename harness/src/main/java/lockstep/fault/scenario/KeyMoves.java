package lockstep.fault.scenario;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ShardAdmin;
import lockstep.fault.client.Keys;
import lockstep.shard.move.MovedKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves random keys to random pools on a thread of its own, until it is closed. */
final class KeyMoves implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyMoves.class);
  private static final int MOVES_PER_STATUS = 20;

  private final ClusterAdmin admin;
  private final List<Keys> keySets;
  private final Random random;
  private final AtomicInteger moveCount = new AtomicInteger();
  private volatile boolean isClosed;

  KeyMoves(ClusterAdmin admin, List<Keys> keySets, long seed) {
    this.admin = admin;
    this.keySets = keySets;
    random = new Random(seed);
    Thread thread = new Thread(this::moveKeys, "key-moves");
    thread.setDaemon(true);
    thread.start();
  }

  int getMoveCount() {
    return moveCount.get();
  }

  private void moveKeys() {
    while (!isClosed) {
      try {
        ShardAdmin shards = new ShardAdmin(admin);
        for (int count = 0; count < MOVES_PER_STATUS && !isClosed; count++) {
          Keys keys = keySets.get(random.nextInt(keySets.size()));
          String name = Keys.getObjectName(keys.firstKey() + random.nextInt(keys.count()));
          shards.moveKey(name, random.nextInt(MovedKeys.MAX_POOL_COUNT));
          moveCount.incrementAndGet();
        }
      } catch (IOException failure) {
        LOGGER.debug("a move has failed, which a fault of the scenario can cause", failure);
      }
    }
  }

  /** A move that has started may still end. */
  @Override
  public void close() {
    isClosed = true;
  }
}
