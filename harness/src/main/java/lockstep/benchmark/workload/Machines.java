package lockstep.benchmark.workload;

import clojure.lang.IFn;
import com.google.gson.Gson;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import lockstep.benchmark.measurement.RunClock;

/** The machines that generate a run's load. They coordinate through the cluster under test. */
public final class Machines implements Closeable {
  private static final String NAMESPACE = "lockstep.benchmark.coordination";
  private static final int TIMEOUT_SECONDS = 600;
  private static final int POLL_INTERVAL_MILLIS = 2;
  private static final int CHUNK_BYTES = 768 << 10;

  private final String runId;
  private final int index;
  private final int count;
  private final Closeable client;
  private final Object coordination;

  /** Joins the run {@code runId} as machine {@code index} of {@code count}. */
  public Machines(ClusterAccess access, String prefix, String runId, int index, int count) {
    this.runId = runId;
    this.index = index;
    this.count = count;
    client = ClojureApi.connect(access);
    coordination = getFunction("join!").invoke(client, prefix + runId, (long) index);
  }

  private static IFn getFunction(String name) {
    return ClojureApi.loadFunction(NAMESPACE, name);
  }

  public String getRunId() {
    return runId;
  }

  public int getIndex() {
    return index;
  }

  public int getCount() {
    return count;
  }

  /** Returns how many of {@code itemCount} items, assigned round-robin, are this machine's. */
  public int getShare(int itemCount) {
    return (itemCount - index + count - 1) / count;
  }

  /** Returns the index among all items of this machine's item {@code ordinal}. */
  public int getGlobalIndex(int ordinal) {
    return ordinal * count + index;
  }

  /** Sets this machine's value for {@code key}; returns those set so far, in machine order. */
  public <T> List<T> publish(String key, T value) {
    return sortByMachine(getFunction("publish!").invoke(coordination, key, value));
  }

  /** Publishes {@code value} and waits until every machine has, so it is also a barrier. */
  public <T> List<T> exchange(String key, T value) throws InterruptedException, TimeoutException {
    RunClock clock = new RunClock(RunClock.readEpochMicros());
    List<T> values = publish(key, value);
    while (values.size() < count) {
      if (clock.readMicros() > RunClock.toMicros(TIMEOUT_SECONDS)) {
        throw new TimeoutException(
            "only %d of %d machines reached step '%s' of run %s within %d s"
                .formatted(values.size(), count, key, runId, TIMEOUT_SECONDS));
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
      values = sortByMachine(getFunction("read-values").invoke(coordination, key));
    }
    return values;
  }

  /** As {@link #exchange}, for a record that has a JSON form. */
  public <T> List<T> exchangeRecord(String key, T value, Class<T> type)
      throws InterruptedException, TimeoutException {
    Gson gson = new Gson();
    return exchange(key, gson.toJson(value)).stream()
        .map(json -> gson.fromJson(json, type))
        .toList();
  }

  @SuppressWarnings("unchecked")
  private static <T> List<T> sortByMachine(Object valuesByMachine) {
    return List.copyOf(new TreeMap<>((Map<Long, T>) valuesByMachine).values());
  }

  /** Sends {@code file} to machine 0, which must call {@link #receiveFiles}. */
  public void sendFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] chunk;
      do {
        chunk = input.readNBytes(CHUNK_BYTES);
        getFunction("send-chunk!").invoke(coordination, Base64.getEncoder().encodeToString(chunk));
      } while (chunk.length > 0);
    }
  }

  /** Returns {@code ownFile} and, beside it, a copy of each other machine's, in machine order. */
  public List<Path> receiveFiles(Path ownFile) throws IOException, TimeoutException {
    List<Path> files = new ArrayList<>(List.of(ownFile));
    while (files.size() < count) {
      files.add(Files.createFile(ownFile.resolveSibling("records-of-machine-" + files.size())));
    }
    int completeCount = 1;
    while (completeCount < count) {
      List<?> message =
          (List<?>) getFunction("receive-chunk!").invoke(coordination, TIMEOUT_SECONDS * 1000L);
      if (message == null) {
        throw new TimeoutException(
            "only %d of %d machines sent their records within %d s"
                .formatted(completeCount, count, TIMEOUT_SECONDS));
      }
      byte[] chunk = Base64.getDecoder().decode((String) Objects.requireNonNull(message.get(1)));
      Files.write(files.get(((Long) message.get(0)).intValue()), chunk, StandardOpenOption.APPEND);
      completeCount += chunk.length == 0 ? 1 : 0;
    }
    getFunction("delete!").invoke(coordination);
    return files;
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
