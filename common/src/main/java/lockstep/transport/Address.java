package lockstep.transport;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("(?:\\[([0-9a-f:.]+)]|([\\w.-]+)):(\\d{1,5})");

  public Address {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("port " + port + " of " + host + " is not in 1..65535");
    }
  }

  /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT}. */
  public static Address parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "invalid server address \"" + text + "\": expected HOST:PORT, such as 127.0.0.1:7400");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new Address(host, Integer.parseInt(matcher.group(3)));
  }

  /** Parses addresses separated by commas or white space, and drops duplicates. */
  public static List<Address> parseList(String text) {
    List<Address> addresses =
        Arrays.stream(text.split("(?U)[,\\s\\uFEFF]+"))
            .filter(part -> !part.isEmpty())
            .map(Address::parse)
            .distinct()
            .toList();
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("the server list is empty: expected HOST:PORT,...");
    }
    return addresses;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
