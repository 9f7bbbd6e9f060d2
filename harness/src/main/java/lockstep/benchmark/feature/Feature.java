package lockstep.benchmark.feature;

import java.util.concurrent.Callable;

/**
 * One row of {@code bench features}.
 *
 * @param api {@code blocking}, {@code async}, {@code java} or {@code process}
 * @param setUp creates the objects that the row needs
 */
public record Feature(String name, String api, Callable<Trial> setUp) {
  /** Returns the text that {@code --only} searches. */
  public String getLabel() {
    return formatLabel(name, api);
  }

  static String formatLabel(String name, String api) {
    return name + "/" + api;
  }
}
