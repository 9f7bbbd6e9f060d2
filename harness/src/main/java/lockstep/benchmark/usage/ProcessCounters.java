package lockstep.benchmark.usage;

import java.nio.file.Path;
import java.util.Map;

/** Reads the counters of a process and of its threads; see proc(5). */
final class ProcessCounters {
  private static final Map<String, Resource> RESOURCES_BY_IO_FIELD =
      Map.of(
          "syscr", Resource.READ_CALLS,
          "syscw", Resource.WRITE_CALLS,
          "write_bytes", Resource.DISK_BYTES_WRITTEN);

  private ProcessCounters() {}

  static void readProcess(ProcessHandle process, CounterSink sink) {
    process
        .info()
        .totalCpuDuration()
        .ifPresent(time -> sink.accept(Resource.CPU_US, process.pid(), time.toNanos() / 1000));
    for (String line : ProcFiles.readLines(ProcFiles.getPath(process, "io"))) {
      String[] nameAndValue = line.split(": ", 2);
      Resource resource = RESOURCES_BY_IO_FIELD.get(nameAndValue[0]);
      if (resource != null) {
        sink.accept(resource, process.pid(), Long.parseLong(nameAndValue[1]));
      }
    }
  }

  static void readThreads(ProcessHandle process, CounterSink sink) {
    for (Path thread : ProcFiles.listDirectory(ProcFiles.getPath(process, "task"))) {
      for (String line : ProcFiles.readLines(thread.resolve("schedstat"))) {
        long threadId = Long.parseLong(thread.getFileName().toString());
        SchedulerCounters counters = SchedulerCounters.parse(line);
        sink.accept(Resource.RUNNABLE_US, threadId, counters.runnableNanos() / 1000);
        sink.accept(Resource.CONTEXT_SWITCHES, threadId, counters.timesliceCount());
      }
    }
  }
}
