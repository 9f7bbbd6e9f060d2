package lockstep.peers.hazelcast;

import com.hazelcast.config.SerializationConfig;
import com.hazelcast.core.IFunction;
import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.IdentifiedDataSerializable;
import java.io.IOException;
import lockstep.peers.run.Counters;

/** The update function, in Hazelcast's fastest serialization format. */
final class Increment implements IFunction<byte[], byte[]>, IdentifiedDataSerializable {
  private static final long serialVersionUID = 1;
  private static final int FACTORY_ID = 1;

  private int valueBytes;

  Increment(int valueBytes) {
    this.valueBytes = valueBytes;
  }

  static void registerFactory(SerializationConfig config) {
    config.addDataSerializableFactory(FACTORY_ID, classId -> new Increment(0));
  }

  @Override
  public byte[] apply(byte[] value) {
    return Counters.incrementValue(value, valueBytes);
  }

  @Override
  public int getFactoryId() {
    return FACTORY_ID;
  }

  @Override
  public int getClassId() {
    return 1;
  }

  @Override
  public void writeData(ObjectDataOutput output) throws IOException {
    output.writeInt(valueBytes);
  }

  @Override
  public void readData(ObjectDataInput input) throws IOException {
    valueBytes = input.readInt();
  }
}
