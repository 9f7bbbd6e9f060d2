package lockstep.benchmark.usage;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Reads the counters of the TCP sockets that given processes own, with iproute2's {@code ss}.
 * Unlike those of an interface, they exclude the traffic of other processes.
 */
final class SocketCounters {
  private static final Pattern SOCKET_LINK = Pattern.compile("socket:\\[(\\d+)]");
  private static final Pattern INODE_FIELD = Pattern.compile("\\bino:(\\d+)");
  private static final Pattern COUNTER_FIELD = Pattern.compile("\\b([a-z_]+):(\\d+)");
  private static final Map<String, Resource> RESOURCES_BY_FIELD =
      Map.of(
          "segs_out", Resource.PACKETS_SENT,
          "data_segs_out", Resource.DATA_PACKETS_SENT,
          "segs_in", Resource.PACKETS_RECEIVED,
          "bytes_sent", Resource.BYTES_SENT,
          "bytes_received", Resource.BYTES_RECEIVED);

  private SocketCounters() {}

  /** Reports nothing if {@code ss} is not installed. */
  static void read(List<ProcessHandle> processes, CounterSink sink) {
    Set<Long> inodes = findSocketInodes(processes);
    if (inodes.isEmpty()) {
      return;
    }
    ProcessBuilder command =
        new ProcessBuilder("ss", "--tcp", "--info", "--extended", "--numeric", "--oneline")
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    try (BufferedReader output = command.start().inputReader()) {
      output.lines().forEach(line -> parseSocket(line, inodes, sink));
    } catch (IOException e) {
      // The report omits the resources that have no counter.
    }
  }

  private static Set<Long> findSocketInodes(List<ProcessHandle> processes) {
    return processes.stream()
        .flatMap(process -> ProcFiles.listDirectory(ProcFiles.getPath(process, "fd")).stream())
        .map(descriptor -> SOCKET_LINK.matcher(ProcFiles.readLink(descriptor)))
        .filter(Matcher::matches)
        .map(link -> Long.parseLong(link.group(1)))
        .collect(Collectors.toSet());
  }

  /** Reports the counters in one line of {@code ss}, if its socket is in {@code inodes}. */
  static void parseSocket(String line, Set<Long> inodes, CounterSink sink) {
    Matcher inodeField = INODE_FIELD.matcher(line);
    if (!inodeField.find() || !inodes.contains(Long.parseLong(inodeField.group(1)))) {
      return;
    }
    for (Matcher field = COUNTER_FIELD.matcher(line); field.find(); ) {
      Resource resource = RESOURCES_BY_FIELD.get(field.group(1));
      if (resource != null) {
        sink.accept(resource, Long.parseLong(inodeField.group(1)), Long.parseLong(field.group(2)));
      }
    }
  }
}
