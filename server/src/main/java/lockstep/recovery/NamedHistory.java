package lockstep.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import lockstep.admin.AdminReply;
import lockstep.admin.CopyRequest;
import lockstep.admin.LogTerms;
import lockstep.admin.Survivor;
import lockstep.shard.link.Epochs;

/** The history that an operator has chosen by its copy {@code named}, which may lag behind it. */
record NamedHistory(CopyConnections connections, Survivor named) {
  /**
   * Returns {@code named}, and then the copies whose logs continue its log or precede it.
   *
   * @param hasRival whether another lineage explains the dispute. A continuation may then lack the
   *     entries of {@code named} that are not known to be committed, as after an election
   */
  List<Survivor> listCopies(List<Survivor> copies, boolean hasRival) throws IOException {
    List<Survivor> history = new ArrayList<>(List.of(named));
    LogTerms namedLog = null;
    for (Survivor copy : copies) {
      if (copy.equals(named)
          || copy.lineage().getForceId() != named.lineage().getForceId()
          || copy.lineage().conflictsWith(named.lineage())
          || Epochs.areOtherHistories(copy.historyId(), named.historyId())
          || !connections.canInspect(copy)
          || !connections.canInspect(named)) {
        continue;
      }
      namedLog = namedLog != null ? namedLog : readLog(named);
      LogTerms log = readLog(copy);
      if (log.hasEntry(hasRival ? namedLog.lastCommit() : namedLog.lastEntry())
          || namedLog.hasEntry(log.lastEntry())) {
        history.add(copy);
      }
    }
    return history;
  }

  private LogTerms readLog(Survivor copy) throws IOException {
    return ((AdminReply.Log) connections.inspectCopy(copy, new CopyRequest.DescribeLog())).terms();
  }
}
