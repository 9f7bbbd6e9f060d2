package lockstep.sandbox.guard;

import io.netty.util.internal.logging.InternalLogger;
import io.netty.util.internal.logging.InternalLoggerFactory;
import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import lockstep.function.AgentLoader;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Aborts a run that is over its limit inside the JDK, whose methods have no steps: a regular
 * expression that backtracks without reading, or {@code hashCode} of lists that share elements.
 *
 * <p>It retransforms the JDK classes that the run is in, so that their methods throw on entry if
 * the thread has the name {@link #ABORTING_THREAD_NAME}. The name is the flag because JDK classes
 * cannot refer to ours. The check stays, so the next such run is aborted without this cost.
 */
public final class JdkMethodAborter implements ClassFileTransformer {
  static final String ABORTING_THREAD_NAME = "lockstep-sandbox-aborting";

  private static final String THREAD = Type.getInternalName(Thread.class);
  private static final Pattern LINKING_METHOD_NAME =
      Pattern.compile("<clinit>|loadClass|link(CallSite|DynamicConstant|Method.*)");

  /** The classes that the check itself uses, generated classes, and those of reflective calls. */
  private static final Pattern EXCLUDED_CLASS_NAME =
      Pattern.compile(
          "java\\.lang\\.(Object|System|Thread|Throwable)|.*/.*|.*\\.(invoke|reflect)\\..*");

  /** Writes to SLF4J where that is present, which it need not be in a client. */
  private static final InternalLogger LOGGER =
      InternalLoggerFactory.getInstance(JdkMethodAborter.class);

  private final Set<Class<?>> checkedClasses = ConcurrentHashMap.newKeySet();
  private @Nullable Instrumentation instrumentation;
  private boolean hasFailed;

  JdkMethodAborter() {}

  /**
   * Loads the agent and retransforms a class on a background thread. The first retransformation
   * discards all compiled code, and a first abort that waits for both can outlast the leadership.
   */
  public static void startWarmUp() {
    Thread thread = new Thread(JdkMethodAborter::warmUp, "lockstep-sandbox-agent");
    thread.setDaemon(true);
    thread.start();
  }

  private static void warmUp() {
    try {
      AgentLoader.getInstrumentation().retransformClasses(CheckInserter.class);
    } catch (IOException | UnmodifiableClassException e) {
      LOGGER.warn("Without its agent, the server cannot abort a function inside a JDK method", e);
    }
  }

  /**
   * Aborts run {@code runNumber} of {@code meter} if it is in JDK classes that have the check, and
   * otherwise prepares them for a later attempt. One thread at a time calls this.
   */
  void abortRun(Meter meter, long runNumber) {
    Set<Class<?>> classes = findActiveJdkClasses(meter.getThread().getStackTrace());
    if (classes.isEmpty() || hasFailed || meter.getRunNumber() != runNumber) {
      return;
    }
    classes.removeAll(checkedClasses);
    try {
      if (classes.isEmpty()) {
        meter.requestJdkAbort(runNumber);
      } else {
        insertChecks(classes);
      }
    } catch (IOException | UnmodifiableClassException | RuntimeException | LinkageError e) {
      hasFailed = true;
      LOGGER.error("Cannot abort a function in {}; restart the server if it stays", classes, e);
    }
  }

  /**
   * Returns the JDK classes on top of the stack, and only the recursive ones if there are any.
   * Returns none while the JVM links code, which an abort could leave unusable.
   */
  private static Set<Class<?>> findActiveJdkClasses(StackTraceElement[] frames) {
    Set<Class<?>> classes = new HashSet<>();
    Set<Class<?>> recursiveClasses = new HashSet<>();
    Set<StackTraceElement> seenFrames = new HashSet<>();
    boolean isInJdk = true;
    for (StackTraceElement frame : frames) {
      if (LINKING_METHOD_NAME.matcher(frame.getMethodName()).matches()) {
        return Set.of();
      }
      isInJdk &= "java.base".equals(frame.getModuleName());
      if (isInJdk && !EXCLUDED_CLASS_NAME.matcher(frame.getClassName()).matches()) {
        Class<?> type = Class.forName(Object.class.getModule(), frame.getClassName());
        (seenFrames.add(frame) ? classes : recursiveClasses).add(type);
      }
    }
    return recursiveClasses.isEmpty() ? classes : recursiveClasses;
  }

  private void insertChecks(Set<Class<?>> classes) throws IOException, UnmodifiableClassException {
    if (instrumentation == null) {
      instrumentation = AgentLoader.getInstrumentation();
      instrumentation.addTransformer(this, /* canRetransform= */ true);
    }
    checkedClasses.addAll(classes);
    instrumentation.retransformClasses(classes.toArray(new Class<?>[0]));
    LOGGER.warn("A function is over its limit inside {}, and is aborted there", classes);
  }

  @Override
  public byte @Nullable [] transform(
      ClassLoader loader, String name, Class<?> type, ProtectionDomain domain, byte[] classFile) {
    if (type == null || !checkedClasses.contains(type)) {
      return null;
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    new ClassReader(classFile).accept(new CheckInserter(writer), 0);
    return writer.toByteArray();
  }

  private static final class CheckInserter extends ClassVisitor {
    CheckInserter(ClassVisitor writer) {
      super(Opcodes.ASM9, writer);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] exceptions) {
      MethodVisitor writer = super.visitMethod(access, name, descriptor, signature, exceptions);
      if (name.startsWith("<")) {
        return writer;
      }
      return new MethodVisitor(Opcodes.ASM9, writer) {
        @Override
        public void visitCode() {
          super.visitCode();
          writeCheck(writer);
        }
      };
    }

    /** The check clears the flag, so that the code that reports the failure can use the class. */
    private static void writeCheck(MethodVisitor code) {
      String error = Type.getInternalName(InternalError.class);
      Label body = new Label();
      loadCurrentThread(code);
      code.visitMethodInsn(Opcodes.INVOKEVIRTUAL, THREAD, "getName", "()Ljava/lang/String;", false);
      code.visitLdcInsn(ABORTING_THREAD_NAME);
      code.visitJumpInsn(Opcodes.IF_ACMPNE, body);
      loadCurrentThread(code);
      code.visitLdcInsn("lockstep-sandbox-aborted");
      code.visitMethodInsn(
          Opcodes.INVOKEVIRTUAL, THREAD, "setName", "(Ljava/lang/String;)V", false);
      code.visitTypeInsn(Opcodes.NEW, error);
      code.visitInsn(Opcodes.DUP);
      code.visitMethodInsn(Opcodes.INVOKESPECIAL, error, "<init>", "()V", false);
      code.visitInsn(Opcodes.ATHROW);
      code.visitLabel(body);
      code.visitFrame(Opcodes.F_SAME, 0, null, 0, null);
      // The body may start with a frame of its own, which needs another offset.
      code.visitInsn(Opcodes.NOP);
    }

    private static void loadCurrentThread(MethodVisitor code) {
      code.visitMethodInsn(
          Opcodes.INVOKESTATIC, THREAD, "currentThread", "()Ljava/lang/Thread;", false);
    }
  }
}
