package lockstep.shard.cut;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.shard.cut.CutCommand.Holder;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.LinkTable;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * A shard's part of the cuts from which clients read their snapshots. Every replica that applies
 * the capture has the content, so a cut survives a change of the leader. A checkpoint stores only
 * the ids and the holders, by which any leader can end a cut on its followers.
 */
public final class CutTable {
  /** Observes cuts. It must not change the state. */
  public interface Listener {
    Listener NONE = cutId -> {};

    void onCutComplete(long cutId);
  }

  /** A cut with at least one holder. */
  public record Cut(long id, List<Holder> holders) {
    public boolean hasHolder(long holderId) {
      return holders.stream().anyMatch(holder -> holder.id() == holderId);
    }
  }

  private static final Codec<Cut> CUT_CODEC = Codec.of(Cut.class);

  private final ObjectTable objects;
  private final MovedKeys movedKeys;
  private final LinkTable links;
  private final Map<Long, Cut> cuts = new LinkedHashMap<>();
  private final Map<Long, CutContent> contents = new LinkedHashMap<>();
  private final Map<Long, CutContent> incompleteContents = new LinkedHashMap<>();
  private Listener listener = Listener.NONE;

  public CutTable(ObjectTable objects, MovedKeys movedKeys, LinkTable links) {
    this.objects = objects;
    this.movedKeys = movedKeys;
    this.links = links;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public Collection<Cut> getCuts() {
    return Collections.unmodifiableCollection(cuts.values());
  }

  public boolean hasCut(long cutId) {
    return cuts.containsKey(cutId);
  }

  /**
   * Returns null if the cut has ended, or if this replica has loaded a later checkpoint or has run
   * {@link #dropContents}.
   */
  public @Nullable CutContent findContent(long cutId) {
    return contents.get(cutId);
  }

  public long estimateHeapBytes() {
    return contents.isEmpty()
        ? 0
        : contents.values().stream().mapToLong(CutContent::estimateHeapBytes).sum();
  }

  /** Frees the largest contents until they take at most {@code maxBytes}. Their cuts stay. */
  public void dropContents(long maxBytes) {
    while (estimateHeapBytes() > maxBytes) {
      dropContent(
          Collections.max(
                  contents.entrySet(),
                  Comparator.comparingLong(entry -> entry.getValue().estimateHeapBytes()))
              .getKey());
    }
  }

  public void applyCommand(CutCommand command) {
    if (command instanceof CutCommand.Capture capture) {
      addCut(capture);
    } else if (command instanceof CutCommand.Release release) {
      releaseHolder(release.holderId());
    } else {
      dropCut(((CutCommand.Drop) command).cutId());
    }
  }

  private void addCut(CutCommand.Capture capture) {
    // A restored cluster repeats the ids of the original.
    dropCut(capture.cutId());
    CutContent content = new CutContent(objects, movedKeys, links, capture.sentCounts());
    cuts.put(capture.cutId(), new Cut(capture.cutId(), capture.holders()));
    contents.put(capture.cutId(), content);
    incompleteContents.put(capture.cutId(), content);
    reportIfComplete(capture.cutId(), content);
  }

  private void releaseHolder(long holderId) {
    for (Cut cut : List.copyOf(cuts.values())) {
      List<Holder> holders =
          cut.holders().stream().filter(holder -> holder.id() != holderId).toList();
      if (holders.isEmpty()) {
        dropCut(cut.id());
      } else {
        cuts.put(cut.id(), new Cut(cut.id(), holders));
      }
    }
  }

  private void dropCut(long cutId) {
    cuts.remove(cutId);
    dropContent(cutId);
  }

  private void dropContent(long cutId) {
    incompleteContents.remove(cutId);
    CutContent content = contents.remove(cutId);
    if (content != null) {
      content.objects.close();
    }
  }

  /** Passes the cuts {@code command} of {@code source}, which the shard has just applied. */
  public void observeCommand(int source, LinkCommand command) {
    if (incompleteContents.isEmpty()) {
      return;
    }
    long sequence = links.getReceivedCount(source) - 1;
    new LinkedHashMap<>(incompleteContents)
        .forEach(
            (cutId, content) -> {
              content.addCommand(source, sequence, command, objects);
              reportIfComplete(cutId, content);
            });
  }

  private void reportIfComplete(long cutId, CutContent content) {
    if (content.isComplete()) {
      incompleteContents.remove(cutId);
      listener.onCutComplete(cutId);
    }
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.addAll(CUT_CODEC, new ArrayList<>(cuts.values()));
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    snapshot.readAll(CUT_CODEC).forEach(cut -> cuts.put(cut.id(), cut));
  }
}
