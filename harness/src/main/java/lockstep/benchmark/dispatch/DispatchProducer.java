package lockstep.benchmark.dispatch;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One client that loads data, puts tasks and reads the state. */
public interface DispatchProducer extends DispatchState {
  /** Creates the driver, or restores its initial value. */
  CompletableFuture<?> resetDriver(int driver);

  CompletableFuture<?> resetParcel(int parcel, int serial);

  /** Deletes the parcel if it exists. */
  CompletableFuture<?> deleteParcel(int parcel);

  CompletableFuture<?> resetDepot(int depot);

  CompletableFuture<?> resetCounter();

  /** Completes when the channel has acknowledged the put. */
  CompletableFuture<?> putTask(Task task);

  /** Returns the names of the atoms and refs in the transaction of {@code task}. */
  List<String> listObjectNames(Task task);

  String getCounterName();

  void deleteChannels();
}
