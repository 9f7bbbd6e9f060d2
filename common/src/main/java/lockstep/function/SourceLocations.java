package lockstep.function;

import clojure.lang.Compiler;
import clojure.lang.RT;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The source lines of a class that was parsed without debug information, whose labels would break
 * up the instruction sequences that normalization and verification match.
 */
public final class SourceLocations {
  /** The compiler's numbering of anonymous functions, and the bundle's prefix for copied ones. */
  private static final Pattern GENERATED_NAME_PARTS =
      Pattern.compile("^shipped\\.|\\$eval\\d+(?=\\$)|__\\d+|_\\d+\\b");

  static {
    // Compiler fails to initialize unless RT is initialized first.
    var unused = RT.T;
  }

  private final ClassNode node;
  private final @Nullable String fileName;
  private final IdentityHashMap<AbstractInsnNode, Integer> lineNumbers = new IdentityHashMap<>();

  /** {@code node} was parsed from {@code classFile}, and is still unchanged. */
  public SourceLocations(ClassNode node, byte[] classFile) {
    this.node = node;
    ClassNode debugNode = new ClassNode();
    new ClassReader(classFile).accept(debugNode, ClassReader.SKIP_FRAMES);
    fileName = debugNode.sourceFile;
    for (int index = 0; index < node.methods.size(); index++) {
      Iterator<AbstractInsnNode> instructions =
          Arrays.stream(node.methods.get(index).instructions.toArray())
              .filter(instruction -> instruction.getOpcode() >= 0)
              .iterator();
      int lineNumber = 0;
      for (AbstractInsnNode instruction : debugNode.methods.get(index).instructions) {
        if (instruction instanceof LineNumberNode line) {
          lineNumber = line.line;
        } else if (instruction.getOpcode() >= 0) {
          lineNumbers.put(instructions.next(), lineNumber);
        }
      }
    }
  }

  @Nullable String getFileName() {
    return fileName;
  }

  /** Returns 0 if the line is unknown. */
  int getLineNumber(@Nullable AbstractInsnNode instruction) {
    return lineNumbers.getOrDefault(instruction, 0);
  }

  /** Returns text such as {@code app.clj:12 in app/assign}. */
  public String describeInstruction(MethodNode method, @Nullable AbstractInsnNode instruction) {
    return describeFrame(
        new StackTraceElement(
            node.name.replace('/', '.'), method.name, fileName, getLineNumber(instruction)));
  }

  public static String describeFrame(StackTraceElement frame) {
    String function = describeFunction(frame.getClassName(), frame.getMethodName());
    return frame.getFileName() == null || frame.getLineNumber() <= 0
        ? function
        : frame.getFileName() + ":" + frame.getLineNumber() + " in " + function;
  }

  /** Returns the name of a Clojure function, or that of a class and its method. */
  public static String describeFunction(String className, String methodName) {
    String plainName = GENERATED_NAME_PARTS.matcher(className).replaceAll("");
    return methodName.startsWith("invoke") || methodName.equals("doInvoke")
        ? Compiler.demunge(plainName)
        : plainName + "." + methodName;
  }

  /** Returns {@code text}, followed by {@code location} unless that is empty. */
  public static String appendLocation(String text, String location) {
    return location.isEmpty() ? text : text + " (at " + location + ")";
  }
}
