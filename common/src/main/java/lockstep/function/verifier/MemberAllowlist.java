package lockstep.function.verifier;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The members of built-in classes that shipped code may use, from {@code members.txt}. Classes have
 * binary names, with dots. The verifier and the run-time check of reflective calls share this list.
 */
public final class MemberAllowlist {
  private static final Set<String> OBJECT_METHODS =
      Set.of("equals", "getClass", "hashCode", "toString");

  /** Methods that classes inherit, and that {@code *} does not stand for. */
  private static final Set<String> EXCLUDED_METHODS =
      Set.of("notify", "notifyAll", "parallelStream", "printStackTrace", "stream", "wait");

  private static final Pattern CONSTANT_NAME = Pattern.compile("[A-Z][A-Z0-9_]*");

  /** The first row whose pattern matches the start of {@code class/member} gives the reason. */
  private static final List<Map.Entry<String, String>> REASONS =
      List.of(
          Map.entry(
              "java.lang.Thread|java.util.concurrent|.*/(wait|notify|notifyAll)$",
              "it uses other threads or waits for them. Do this in the client"),
          Map.entry(
              "java.util.stream|.*/(stream|parallelStream)$",
              "Java streams can use other threads and are not metered. Use a loop or a sequence"),
          Map.entry(
              "java.(io|nio|net|sql)|java.lang.(System|Runtime|Process)|.*/printStackTrace$",
              "it performs I/O or reaches the server's process. Do this in the client, and pass"
                  + " the result as an argument"),
          Map.entry(
              "java.lang.(Class|reflect|invoke)|clojure.lang.(Compiler|RT/classFor|RT/load)",
              "it uses reflection or loads code. Call the methods directly"),
          Map.entry(
              "clojure.lang.(Var|Namespace|MultiFn)/",
              "it changes a Var or multimethod that other calls share. Use let or binding, or"
                  + " change it in the client"));

  private static final Map<String, Set<String>> MEMBERS_BY_CLASS = readMembers();

  private MemberAllowlist() {}

  private static Map<String, Set<String>> readMembers() {
    Map<String, Set<String>> membersByClass = new HashMap<>();
    for (String entry : AllowlistFile.readEntries("members.txt")) {
      Set<String> members = Set.copyOf(AllowlistFile.getValues(entry));
      String packagePrefix = "";
      for (String name : AllowlistFile.getKeys(entry)) {
        int simpleNameStart = name.lastIndexOf('.') + 1;
        if (simpleNameStart > 0) {
          packagePrefix = name.substring(0, simpleNameStart);
        }
        membersByClass.put(packagePrefix.concat(name.substring(simpleNameStart)), members);
      }
    }
    return membersByClass;
  }

  public static Set<String> getClassNames() {
    return Set.copyOf(MEMBERS_BY_CLASS.keySet());
  }

  /** Returns whether a method, or with the name {@code <init>} a constructor, may be called. */
  public static boolean isMethodAllowed(String className, String methodName) {
    if (className.startsWith("[")) {
      return methodName.equals("clone") || OBJECT_METHODS.contains(methodName);
    }
    // The interfaces IFn$LL, IFn$ODO and so on declare the signatures with primitive hints.
    if (OBJECT_METHODS.contains(methodName) || className.startsWith("clojure.lang.IFn$")) {
      return !EXCLUDED_METHODS.contains(methodName);
    }
    Set<String> members = MEMBERS_BY_CLASS.getOrDefault(className, Set.of());
    return members.contains(methodName)
        || (members.contains("*")
            && !members.contains("-".concat(methodName))
            && !EXCLUDED_METHODS.contains(methodName));
  }

  /** Returns whether a field may be read. No field of a built-in class may be written. */
  public static boolean isFieldAllowed(String className, String fieldName) {
    Set<String> members = MEMBERS_BY_CLASS.getOrDefault(className, Set.of());
    return members.contains(fieldName)
        || (members.contains("CONSTANTS") && CONSTANT_NAME.matcher(fieldName).matches());
  }

  /** Returns the sentences that say why a member is refused and what to do instead. */
  public static String describeRefusal(String className, String memberName) {
    String member = className + "/" + (memberName.equals("<init>") ? "new" : memberName);
    String reason =
        REASONS.stream()
            .filter(row -> Pattern.compile(row.getKey()).matcher(member).lookingAt())
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(
                "it is not on the allowlist of methods and fields without side effects. Use it in"
                    + " the client, and pass the result as an argument");
    return member + " is refused because " + reason + ".";
  }
}
