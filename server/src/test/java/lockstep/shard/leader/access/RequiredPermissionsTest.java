package lockstep.shard.leader.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Stream;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.Operation;
import lockstep.protocol.TopicRequest;
import org.junit.jupiter.api.Test;

class RequiredPermissionsTest {
  private static Stream<Class<?>> listRecords(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(RequiredPermissionsTest::listRecords)
        : Stream.of(type);
  }

  @Test
  void everyKindOfRequestIsListed() {
    assertThat(
            Stream.of(Operation.class, TopicRequest.class, ClientMessage.Query.class)
                .flatMap(RequiredPermissionsTest::listRecords))
        .hasSizeGreaterThan(30)
        .filteredOn(kind -> RequiredPermissions.getMask(kind) == RequiredPermissions.UNLISTED)
        .as("the kinds that RequiredPermissions must list")
        .isEmpty();
  }
}
