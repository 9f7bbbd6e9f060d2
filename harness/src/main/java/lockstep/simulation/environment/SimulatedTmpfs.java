package lockstep.simulation.environment;

import java.util.HashMap;
import java.util.Map;
import lockstep.storage.MarkerStore;
import org.jspecify.annotations.Nullable;

/** The tmpfs of one machine. */
public final class SimulatedTmpfs {
  private final Map<Long, MarkerStore.Content> markersByIncarnation = new HashMap<>();

  public void clear() {
    markersByIncarnation.clear();
  }

  /** Returns the tmpfs as {@code process} sees it. Once that is dead, every change throws. */
  public MarkerStore mount(SimulatedProcess process) {
    return new MarkerStore() {
      private long openedIncarnation;
      private long position;
      private byte @Nullable [] writtenState;

      @Override
      public @Nullable Content open(long incarnation) {
        openedIncarnation = incarnation;
        return markersByIncarnation.get(incarnation);
      }

      @Override
      public void write(byte[] state) {
        writtenState = state;
        setPosition(position);
      }

      @Override
      public void setPosition(long syncedPosition) {
        if (!process.isAlive()) {
          throw new ProcessKilledError();
        }
        position = syncedPosition;
        if (writtenState != null) {
          markersByIncarnation.put(openedIncarnation, new Content(position, writtenState));
        }
      }

      @Override
      public @Nullable String getFailure() {
        return null;
      }
    };
  }
}
