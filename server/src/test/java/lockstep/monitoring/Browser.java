package lockstep.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lockstep.admin.client.Polling;
import lockstep.local.Processes;

/** One page in a headless Chromium, controlled through the DevTools protocol. */
final class Browser implements AutoCloseable, WebSocket.Listener {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final Map<Integer, CompletableFuture<JsonObject>> replies = new ConcurrentHashMap<>();
  private final StringBuilder partialMessage = new StringBuilder();
  private final Process process;
  private WebSocket socket;
  private String sessionId;

  private record Request(int id, String sessionId, String method, Map<String, ?> params) {}

  /** Keeps the profile and the log in {@code directory}. */
  Browser(Path directory) throws IOException {
    Programs.requireProgram("chromium", "chromium");
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-dev-shm-usage",
                "--disable-background-timer-throttling",
                "--user-data-dir=" + directory.resolve("profile"),
                "--remote-debugging-port=0",
                "about:blank"));
    if (System.getProperty("user.name").equals("root")) {
      command.add(1, "--no-sandbox");
    }
    Path log = directory.resolve("chromium.log");
    process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      attachToNewPage(log);
    } catch (IOException | RuntimeException | AssertionError failure) {
      close();
      throw failure;
    }
  }

  private void attachToNewPage(Path log) throws IOException {
    Matcher endpoint = Pattern.compile("(ws://\\S+)\n").matcher("");
    Polling.waitUntil(
        "Chromium to start",
        TIMEOUT,
        () -> endpoint.reset(Files.readString(log)).find() ? null : Files.readString(log));
    socket =
        HttpClient.newHttpClient()
            .newWebSocketBuilder()
            .buildAsync(URI.create(endpoint.group(1)), this)
            .join();
    String targetId =
        sendCommand("Target.createTarget", Map.of("url", "about:blank"))
            .get("targetId")
            .getAsString();
    sessionId =
        sendCommand("Target.attachToTarget", Map.of("targetId", targetId, "flatten", true))
            .get("sessionId")
            .getAsString();
  }

  JsonObject sendCommand(String method, Map<String, ?> parameters) {
    JsonObject reply = exchangeMessage(method, parameters);
    assertThat(reply.get("error")).as(method).isNull();
    return reply.getAsJsonObject("result");
  }

  private JsonObject exchangeMessage(String method, Map<String, ?> parameters) {
    int id = replies.size() + 1;
    CompletableFuture<JsonObject> reply = new CompletableFuture<>();
    replies.put(id, reply);
    socket.sendText(new Gson().toJson(new Request(id, sessionId, method, parameters)), true).join();
    return reply.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  /** Returns the value of {@code expression} as a string, or the error, as during a navigation. */
  String evaluateScript(String expression) {
    JsonObject reply =
        exchangeMessage("Runtime.evaluate", Map.of("expression", "String(" + expression + ")"));
    JsonObject result = reply.getAsJsonObject("result");
    return result == null || result.has("exceptionDetails")
        ? reply.toString()
        : result.getAsJsonObject("result").get("value").getAsString();
  }

  /** Returns the text of the element that {@code selector} finds, or "" unless it is displayed. */
  String readText(String selector) {
    return evaluateScript(
        "(element => element?.checkVisibility() ? element.innerText : '')(document.querySelector('"
            + selector
            + "'))");
  }

  /** Waits until {@link #readText} contains a match of {@code regex}. */
  void awaitText(String selector, String regex) throws IOException {
    awaitText(selector, regex, () -> {});
  }

  /** The same, and runs {@code action} before each check. */
  void awaitText(String selector, String regex, Runnable action) throws IOException {
    Polling.waitUntil(
        regex + " in " + selector,
        TIMEOUT,
        () -> {
          action.run();
          String text = readText(selector);
          return Pattern.compile(regex).matcher(text).find() ? null : "the text is: " + text;
        });
  }

  @Override
  public CompletionStage<?> onText(WebSocket source, CharSequence part, boolean isLast) {
    partialMessage.append(part);
    if (isLast) {
      JsonObject message = JsonParser.parseString(partialMessage.toString()).getAsJsonObject();
      partialMessage.setLength(0);
      if (message.has("id")) {
        replies.get(message.get("id").getAsInt()).complete(message);
      }
    }
    source.request(1);
    return null;
  }

  /**
   * Ends the child processes too, which would otherwise write to the profile during its deletion.
   */
  @Override
  public void close() {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly();
    children.forEach(ProcessHandle::destroyForcibly);
    Processes.awaitExit(process);
  }
}
