package lockstep.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import picocli.CommandLine;

/** Keeps the text of a command intact in a locale whose character set is ASCII. */
public final class StandardStreams {
  private StandardStreams() {}

  private static void useUtf8() {
    System.setOut(
        new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8));
    System.setErr(
        new PrintStream(new FileOutputStream(FileDescriptor.err), true, StandardCharsets.UTF_8));
  }

  /**
   * Runs a command with UTF-8 output, unless the JVM could not decode an argument. Returns its exit
   * status.
   */
  public static int executeCommand(Supplier<CommandLine> commandFactory, String[] arguments) {
    useUtf8();
    for (String argument : arguments) {
      if (argument.contains("\uFFFD")) {
        System.err.println(
            "error: the argument "
                + argument
                + " is not in the locale's character set: set LC_ALL to a UTF-8 locale");
        return CommandLine.ExitCode.USAGE;
      }
    }
    // A command that was created before the streams changed would replace these writers.
    return commandFactory
        .get()
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
        .execute(arguments);
  }
}
