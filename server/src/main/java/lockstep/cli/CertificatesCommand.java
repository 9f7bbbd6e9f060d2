package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import lockstep.security.CertificateAuthority;
import lockstep.transport.CredentialRole;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "certificates",
    sortOptions = false,
    description = {
      "Create or renew credentials for mutual TLS.",
      "Without a name, writes one credential per role, named 'default'. Prints their paths."
    })
final class CertificatesCommand implements Callable<Integer> {
  private static final int MAX_VALIDITY_DAYS = 3650;

  @Spec @Nullable CommandSpec specification;

  @Option(
      names = "--directory",
      converter = OutputPathConverter.class,
      required = true,
      paramLabel = "DIRECTORY",
      description = "Holds the authority, which is created on first use, and the credentials.")
  Path directory = Path.of("");

  @Option(names = "--node", split = ",", paramLabel = "NAME", description = "For servers.")
  List<String> nodeNames = new ArrayList<>();

  @Option(
      names = "--administrator",
      split = ",",
      paramLabel = "NAME",
      description = "For init, status and the other commands.")
  List<String> administratorNames = new ArrayList<>();

  @Option(names = "--client", split = ",", paramLabel = "NAME", description = "For applications.")
  List<String> clientNames = new ArrayList<>();

  @Option(names = "--days", paramLabel = "N", description = "Validity (default: ${DEFAULT-VALUE}).")
  int validityDays = CertificateAuthority.DEFAULT_VALIDITY_DAYS;

  @Option(
      names = "--trust",
      paramLabel = "DIRECTORY",
      description = "Also trust the authority in this directory, while one replaces the other.")
  List<Path> trustedDirectories = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (validityDays < 1 || validityDays > MAX_VALIDITY_DAYS) {
      throw new IllegalArgumentException(
          "--days " + validityDays + " is not in 1.." + MAX_VALIDITY_DAYS);
    }
    Map<CredentialRole, List<String>> namesByRole = collectNames();
    List<CertificateAuthority> otherAuthorities = new ArrayList<>();
    for (Path trusted : trustedDirectories) {
      otherAuthorities.add(CertificateAuthority.open(trusted));
    }
    CertificateAuthority authority = CertificateAuthority.openOrCreate(directory);
    PrintWriter output = Objects.requireNonNull(specification).commandLine().getOut();
    Duration validity = Duration.ofDays(validityDays);
    for (Map.Entry<CredentialRole, List<String>> entry : namesByRole.entrySet()) {
      for (String name : entry.getValue()) {
        output.println(authority.issueCredential(entry.getKey(), name, validity, otherAuthorities));
      }
    }
    output.flush();
    return ExitCode.OK;
  }

  /** Validates all names, before any file is written. */
  private Map<CredentialRole, List<String>> collectNames() {
    Map<CredentialRole, List<String>> namesByRole = new EnumMap<>(CredentialRole.class);
    namesByRole.put(CredentialRole.NODE, nodeNames);
    namesByRole.put(CredentialRole.ADMINISTRATOR, administratorNames);
    namesByRole.put(CredentialRole.CLIENT, clientNames);
    if (namesByRole.values().stream().allMatch(List::isEmpty)) {
      namesByRole.replaceAll((role, names) -> List.of(CertificateAuthority.DEFAULT_HOLDER_NAME));
    }
    namesByRole.forEach((role, names) -> names.forEach(role::formatPrincipal));
    return namesByRole;
  }
}
