package lockstep.shard.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lockstep.shard.access.Permission.MANAGE;
import static lockstep.shard.access.Permission.PUT;
import static lockstep.shard.access.Permission.READ;
import static lockstep.shard.access.Permission.TAKE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TopicName;
import lockstep.shard.object.BundleStore;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectWrite;
import lockstep.shard.object.WatchTable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AccessTableTest {
  private static String drawText(Random random, int minLength, int maxLength) {
    return random
        .ints(random.nextInt(minLength, maxLength + 1), 0, 3)
        .mapToObj(index -> "a/é".substring(index, index + 1))
        .collect(Collectors.joining());
  }

  private static int computeMask(AccessPolicy policy, String name) {
    return policy.protections().stream()
        .filter(protection -> name.startsWith(protection.prefix()))
        .max(Comparator.comparingInt(protection -> protection.prefix().length()))
        .map(protection -> protection.grants().stream().mapToInt(AccessPolicy.Grant::mask).sum())
        .orElse(Permission.ALL);
  }

  @Test
  void longestPrefixDecidesNamesAndScans() {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      AccessPolicy drawn = AccessPolicy.EMPTY;
      for (int count = random.nextInt(12); count > 0; count--) {
        drawn = drawn.withGrant(drawText(random, 0, 4), "ana", random.nextInt(Permission.ALL + 1));
      }
      AccessPolicy policy = drawn;
      GrantIndex index = new GrantIndex(policy);
      for (int count = 0; count < 20; count++) {
        String name = drawText(random, 1, 5);
        assertThat(index.findMask("ana", ObjectName.of(name))).isEqualTo(computeMask(policy, name));
        String prefix = drawText(random, 0, 3);
        boolean isReadable =
            (computeMask(policy, prefix) & READ.mask) != 0
                && policy.protections().stream()
                    .map(AccessPolicy.Protection::prefix)
                    .filter(other -> other.startsWith(prefix))
                    .allMatch(other -> (computeMask(policy, other) & READ.mask) != 0);
        assertThat(index.findUnreadablePrefix("ana", prefix.getBytes(UTF_8)) == null)
            .isEqualTo(isReadable);
      }
    }
  }

  @Test
  void subscriptionNeedsItsOwnNameAndItsTopic() {
    GrantIndex index =
        new GrantIndex(
            AccessPolicy.EMPTY
                .withGrant("events", "billing", TAKE.mask)
                .withGrant("events", "tracking", TAKE.mask)
                .withGrant("events", "intake", PUT.mask)
                .withGrant("events/billing", "billing", TAKE.mask | MANAGE.mask)
                .withGrant("events/billing", "outsider", Permission.ALL));
    TopicName topic = TopicName.ofTopic("events", 4);
    ObjectName feed = topic.toSubscription("billing").listFeeds().get(2);

    assertThat(index.findMask("billing", feed)).isEqualTo(TAKE.mask | MANAGE.mask);
    assertThat(index.findMask("tracking", feed)).isZero();
    assertThat(index.findMask("outsider", feed)).isZero();
    assertThat(index.findMask("intake", TopicName.createKeyName(topic.toObjectName(), 7)))
        .isEqualTo(PUT.mask);
    assertThat(index.findMask("outsider", topic.toDescriptor().toObjectName())).isZero();
  }

  @Test
  void sizesThatFollowTheWritesEqualANewCount() {
    Random random = new Random(2);
    AccessPolicy policy =
        AccessPolicy.EMPTY.withQuota("", 1L).withQuota("a", 1L).withQuota("a/", 1L);
    ObjectTable objects = new ObjectTable(new BundleStore(), new WatchTable());
    AccessTable table = new AccessTable(objects);
    table.setPolicy(policy);
    for (int count = 0; count < 200_000; count++) {
      if (count == 150_000) {
        table.setPolicy(AccessPolicy.EMPTY);
        table.setPolicy(policy);
        assertThat(table.isCounting()).isTrue();
      } else if (count % 5000 == 0) {
        table.countStep();
      }
      ObjectName name = ObjectName.of(drawText(random, 1, 4) + random.nextInt(2000));
      byte[] value = new byte[random.nextInt(100)];
      objects.applyWrite(
          objects.findObject(name) == null
              ? new ObjectWrite.Replace(
                  name, new StoredObject(ObjectKind.ATOM, value, null, null), true)
              : random.nextBoolean()
                  ? new ObjectWrite.Delete(name)
                  : new ObjectWrite.SetValue(name, value));
    }
    long[] followed = table.copyObjectBytes();

    table.setPolicy(AccessPolicy.EMPTY);
    table.setPolicy(policy);
    while (table.isCounting()) {
      table.countStep();
    }

    assertThat(table.copyObjectBytes()).isEqualTo(followed);
    assertThat(followed[0]).isGreaterThan(objects.getByteCount()).isGreaterThan(followed[1]);
    assertThat(followed[2]).isPositive().isLessThan(followed[1]);
  }

  @Test
  void codeOfValidatorsCountsOncePerQuota() {
    byte[] code = new byte[100_000];
    Call validator = new Call(BundleId.compute(code), new byte[0]);
    BundleStore bundles = new BundleStore();
    bundles.installBundle(BundleId.compute(code), code);
    ObjectTable objects = new ObjectTable(bundles, new WatchTable());
    AccessTable table = new AccessTable(objects);
    BiConsumer<String, @Nullable Call> store =
        (name, call) ->
            objects.applyWrite(
                new ObjectWrite.Replace(
                    ObjectName.of(name),
                    new StoredObject(ObjectKind.ATOM, new byte[1], call, null),
                    true));
    Supplier<long[]> countCopies =
        () -> Arrays.stream(table.copyObjectBytes()).map(bytes -> bytes / code.length).toArray();
    store.accept("a/1", validator);
    table.setPolicy(AccessPolicy.EMPTY.withQuota("", 1L).withQuota("a/", 1L).withQuota("b/", 1L));
    assertThat(countCopies.get()).containsExactly(1, 1, 0);

    store.accept("a/2", validator);
    store.accept("b/1", validator);
    objects.applyWrite(new ObjectWrite.Delete(ObjectName.of("a/1")));
    assertThat(countCopies.get()).containsExactly(1, 1, 1);

    store.accept("a/2", null);
    assertThat(countCopies.get()).containsExactly(1, 0, 1);
  }
}
