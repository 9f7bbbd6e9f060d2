package lockstep.sandbox.guard;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Inserts the calls of {@link Guard} and {@link GuardTable} into a class. The inserted code has no
 * branches, so the class's stack map frames stay valid and no class hierarchy is needed.
 */
public final class Instrumenter extends ClassVisitor {
  private static final String GUARD = Type.getInternalName(Guard.class);
  private static final String REFLECTION_GUARD = "lockstep/sandbox/runtime/ReflectionGuard";
  private static final String MULTIMETHOD_CACHES = "lockstep/sandbox/runtime/MultimethodCaches";
  private static final String VALUE_GUARDS = "lockstep/sandbox/runtime/ValueGuards";
  private static final String MAP_TYPE_TESTS = "lockstep/sandbox/runtime/MapTypeTests";
  private static final Set<String> MAP_INTERFACES =
      Set.of(
          "clojure/lang/Associative",
          "clojure/lang/ILookup",
          "clojure/lang/IPersistentCollection",
          "clojure/lang/IPersistentMap",
          "clojure/lang/Seqable");
  private static final Set<String> LOCK_FREE_CLASSES =
      Set.of("clojure/lang/LockingTransaction", "clojure/lang/MultiFn", "clojure/lang/Ref");

  /** Classes that only dispatch to collections and functions, which have their own steps. */
  private static final List<String> DISPATCH_CLASS_PREFIXES =
      List.of("clojure/lang/Numbers", "clojure/lang/RT", "clojure/lang/Util");

  /** Classes of Clojure whose instances a run can create, and that hash by identity. */
  private static final Set<String> IDENTITY_CLASSES =
      Set.of(
          "clojure/lang/AFn",
          "clojure/lang/Atom",
          "clojure/lang/Delay",
          "clojure/lang/Ref",
          "clojure/lang/Volatile");

  /** Lets {@code ThreadLocalRandom.current} return the stream of the run. */
  private static final Remapper SHIPPED_CODE_REMAPPER =
      new SimpleRemapper(
          Opcodes.ASM9, "java/util/concurrent/ThreadLocalRandom", "java/util/Random") {
        /** Links the validators and comparators that release 0.3 or earlier stored. */
        @Override
        public String mapMethodName(String owner, String name, String descriptor) {
          boolean isReleasedGetName =
              name.equals("getName")
                  && descriptor.equals("()Llockstep/protocol/ObjectName;")
                  && (owner.startsWith("lockstep/handle/")
                      || owner.equals("lockstep/value/Handle"));
          return isReleasedGetName ? "getObjectName" : name;
        }
      };

  /** Indexed by the operand of NEWARRAY, minus T_BOOLEAN. */
  private static final int[] PRIMITIVE_BYTES = {1, 2, 4, 8, 1, 2, 4, 8};

  private final boolean isShipped;
  private final String className;
  private final boolean isInterface;
  private int wrapperCount;
  private boolean needsHashCode;

  private Instrumenter(ClassReader reader, ClassWriter writer, boolean isShipped) {
    super(Opcodes.ASM9, writer);
    this.isShipped = isShipped;
    this.className = reader.getClassName();
    this.isInterface = (reader.getAccess() & Opcodes.ACC_INTERFACE) != 0;
    this.needsHashCode =
        isShipped
            ? !isInterface && "java/lang/Object".equals(reader.getSuperName())
            : IDENTITY_CLASSES.contains(className);
  }

  /** Instruments a class of Clojure itself. */
  public static byte[] instrumentBuiltInClass(ClassReader reader) {
    // Sharing the constant pool lets ASM copy the unchanged methods without parsing them.
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(new Instrumenter(reader, writer, false), ClassReader.SKIP_DEBUG);
    return writer.toByteArray();
  }

  /** Instruments a class that the bundle verifier has accepted. */
  public static byte[] instrumentShippedClass(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(0);
    reader.accept(
        new ClassRemapper(new Instrumenter(reader, writer, true), SHIPPED_CODE_REMAPPER), 0);
    return writer.toByteArray();
  }

  @Override
  public MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] exceptions) {
    needsHashCode &= !(name.equals("hashCode") && descriptor.equals("()I"));
    boolean isFunctionConstructor = name.equals("<init>") && !className.startsWith("clojure/lang/");
    if (!isShipped && (name.equals("<clinit>") || isFunctionConstructor)) {
      return super.visitMethod(access, name, descriptor, signature, exceptions);
    }
    return new MethodNode(Opcodes.ASM9, access, name, descriptor, signature, exceptions) {
      @Override
      public void visitEnd() {
        writeMethod(this);
      }
    };
  }

  /** Overrides the identity hash, so that the JDK's collections and formatters repeat too. */
  @Override
  public void visitEnd() {
    if (needsHashCode) {
      MethodVisitor code = super.visitMethod(Opcodes.ACC_PUBLIC, "hashCode", "()I", null, null);
      code.visitVarInsn(Opcodes.ALOAD, 0);
      code.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          Type.getInternalName(RepeatableIdentity.class),
          "getIdentityHash",
          "(Ljava/lang/Object;)I",
          false);
      code.visitInsn(Opcodes.IRETURN);
      code.visitMaxs(1, 1);
    }
    super.visitEnd();
  }

  private void writeMethod(MethodNode method) {
    if (method.instructions.size() > 0) {
      instrumentMethod(method);
    }
    method.accept(cv);
  }

  private void instrumentMethod(MethodNode method) {
    InsnList code = method.instructions;
    if (isShipped) {
      method.access &= ~Opcodes.ACC_SYNCHRONIZED;
      guardHandlers(method);
      wrapGuardedMethodReferences(method);
    }
    int firstFreeLocal = method.maxLocals;
    boolean hasVirtualCall = false;
    Set<LabelNode> passedLabels = new HashSet<>();
    for (AbstractInsnNode instruction : code.toArray()) {
      int opcode = instruction.getOpcode();
      if (instruction instanceof LabelNode label) {
        passedLabels.add(label);
      } else if (instruction instanceof MethodInsnNode call) {
        hasVirtualCall |= opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE;
        guardCall(method, call, firstFreeLocal);
      } else if (instruction instanceof InvokeDynamicInsnNode call) {
        Type[] operands = Type.getArgumentTypes(call.desc);
        insertChecks(
            method,
            call,
            GuardTable.findPrintingChecks(call.bsm.getOwner(), call.name, operands),
            operands,
            firstFreeLocal);
      } else if (opcode == Opcodes.NEWARRAY || opcode == Opcodes.ANEWARRAY) {
        guardArrayAllocation(code, instruction);
      } else if (!isShipped
          && instruction instanceof TypeInsnNode test
          && MAP_INTERFACES.contains(test.desc)) {
        code.set(test, createMapTypeTest(test));
      } else if (isShipped && (opcode == Opcodes.MONITORENTER || opcode == Opcodes.MONITOREXIT)) {
        // A run has one thread, and locks on shared objects, such as keywords, could deadlock two.
        code.set(instruction, new InsnNode(Opcodes.POP));
      } else if (jumpsToAny(instruction, passedLabels)) {
        code.insertBefore(instruction, createStep());
      }
    }
    // In Clojure's classes, recursion of unbounded size always passes through a virtual call.
    // A loop in the JDK over one of their iterators has its step in hasNext.
    if (isShipped || method.name.equals("hasNext")) {
      code.insert(createStep());
    } else if (hasVirtualCall && !isDispatchClass()) {
      code.insert(createGuardCall("stepIfLong", "()V"));
    }
    method.maxStack += 2;
  }

  /** Returns the call that replaces {@code test}, which is an {@code instanceof} or a cast. */
  private static MethodInsnNode createMapTypeTest(TypeInsnNode test) {
    boolean isCast = test.getOpcode() == Opcodes.CHECKCAST;
    String simpleName = test.desc.substring(test.desc.lastIndexOf('/') + 1);
    return new MethodInsnNode(
        Opcodes.INVOKESTATIC,
        MAP_TYPE_TESTS,
        (isCast ? "castTo" : "is").concat(simpleName),
        Type.getMethodDescriptor(
            isCast ? Type.getObjectType(test.desc) : Type.BOOLEAN_TYPE,
            Type.getType(Object.class)));
  }

  private boolean isDispatchClass() {
    for (String prefix : DISPATCH_CLASS_PREFIXES) {
      if (className.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  private static boolean jumpsToAny(AbstractInsnNode instruction, Set<LabelNode> labels) {
    if (instruction instanceof JumpInsnNode jump) {
      return labels.contains(jump.label);
    }
    if (instruction instanceof TableSwitchInsnNode table) {
      return labels.contains(table.dflt) || table.labels.stream().anyMatch(labels::contains);
    }
    return instruction instanceof LookupSwitchInsnNode lookup
        && (labels.contains(lookup.dflt) || lookup.labels.stream().anyMatch(labels::contains));
  }

  private static void guardHandlers(MethodNode method) {
    InsnList code = method.instructions;
    Set<LabelNode> handlers = new HashSet<>();
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      // javac emits blocks that cover their own handler, where a rethrow would loop.
      if (code.indexOf(block.handler) < code.indexOf(block.end)) {
        block.end = block.handler;
      }
      handlers.add(block.handler);
    }
    method.tryCatchBlocks.removeIf(block -> block.start.equals(block.end));
    for (LabelNode handler : handlers) {
      AbstractInsnNode first = handler;
      while (first.getOpcode() < 0) {
        first = first.getNext();
      }
      code.insertBefore(first, new InsnNode(Opcodes.DUP));
      code.insertBefore(first, createGuardCall("checkCaught", "(Ljava/lang/Throwable;)V"));
    }
  }

  private static void guardArrayAllocation(InsnList code, AbstractInsnNode allocation) {
    AbstractInsnNode previous = allocation.getPrevious();
    if (previous != null
        && previous.getOpcode() >= Opcodes.ICONST_0
        && previous.getOpcode() <= Opcodes.SIPUSH) {
      return;
    }
    int elementBytes =
        allocation instanceof IntInsnNode primitive
            ? PRIMITIVE_BYTES[primitive.operand - Opcodes.T_BOOLEAN]
            : Guard.REFERENCE_BYTES;
    code.insertBefore(allocation, new InsnNode(Opcodes.DUP));
    code.insertBefore(allocation, new IntInsnNode(Opcodes.BIPUSH, elementBytes));
    code.insertBefore(allocation, createGuardCall("checkArrayLength", "(II)V"));
  }

  private void guardCall(MethodNode method, MethodInsnNode call, int firstFreeLocal) {
    if (isNeedlessLocking(call)) {
      if (call.name.equals("tryLock")) {
        // Drops the unit and the timeout, and succeeds.
        method.instructions.insertBefore(call, new InsnNode(Opcodes.POP));
        method.instructions.insertBefore(call, new InsnNode(Opcodes.POP2));
        method.instructions.insert(call, new InsnNode(Opcodes.ICONST_1));
      }
      method.instructions.set(call, new InsnNode(Opcodes.POP));
      return;
    }
    if (className.equals("clojure/lang/MultiFn")
        && method.name.equals("findAndCacheBestMethod")
        && call.name.equals("assoc")) {
      method.instructions.insertBefore(call, new VarInsnNode(Opcodes.ALOAD, 0));
      call.desc = call.desc.replace(")", "L" + className + ";)");
      redirectCall(call, MULTIMETHOD_CACHES, getOperands(call));
      return;
    }
    if (isReflectiveAccess(call)) {
      redirectCall(call, REFLECTION_GUARD, getOperands(call));
      return;
    }
    if ((isShipped || className.startsWith("clojure/core$"))
        && call.getOpcode() != Opcodes.INVOKESTATIC
        && isTypeQuery(call.owner, call.name, call.desc)) {
      call.owner = call.name.equals("getClass") ? "java/lang/Object" : call.owner;
      redirectCall(call, VALUE_GUARDS, getOperands(call));
      return;
    }
    if (IdentityGuards.isTableFactory(call.owner, call.name)) {
      String guards = Type.getInternalName(IdentityGuards.class);
      method.instructions.insert(
          call,
          new MethodInsnNode(
              Opcodes.INVOKESTATIC, guards, "checkCreatedTable", "(Ljava/lang/Object;)V"));
      method.instructions.insert(call, new InsnNode(Opcodes.DUP));
    }
    if (isObjectMethodCall(call)) {
      call.owner = "java/lang/Object";
      call.itf = false;
    }
    if (GuardTable.hasGuards(call.owner) && !isTransactionTiming(call)) {
      Type[] operands = getOperands(call);
      insertChecks(
          method,
          call,
          GuardTable.findChecks(call.owner, call.name, operands),
          operands,
          firstFreeLocal);
      Method replacement = GuardTable.findReplacement(call.owner, call.name, operands);
      if (replacement != null) {
        replaceCall(method, call, replacement, operands);
      }
    }
  }

  /** Matches the instance methods that {@code ValueGuards} replaces. */
  private static boolean isTypeQuery(String owner, String name, String descriptor) {
    return (name.equals("getClass") && descriptor.equals("()Ljava/lang/Class;"))
        || (owner.equals("java/lang/Class") && (name.equals("isInstance") || name.equals("cast")));
  }

  /** Matches a call that a class of any name may inherit from {@link Object}. */
  private boolean isObjectMethodCall(MethodInsnNode call) {
    return isShipped
        && (call.getOpcode() == Opcodes.INVOKEVIRTUAL
            || call.getOpcode() == Opcodes.INVOKEINTERFACE)
        && (call.name + call.desc).matches("hashCode\\(\\)I|toString\\(\\)Ljava/lang/String;");
  }

  private static void replaceCall(
      MethodNode method, MethodInsnNode call, Method replacement, Type[] operands) {
    String owner = Type.getInternalName(replacement.getDeclaringClass());
    if (call.name.equals("<init>")) {
      method.instructions.insertBefore(
          call,
          new MethodInsnNode(
              Opcodes.INVOKESTATIC,
              owner,
              replacement.getName(),
              Type.getMethodDescriptor(replacement)));
      call.desc = Type.getMethodDescriptor(Type.VOID_TYPE, Type.getReturnType(replacement));
    } else if (call.getOpcode() != Opcodes.INVOKESPECIAL) {
      // A replacement of a call on super would dispatch to its own caller.
      call.name = replacement.getName();
      redirectCall(call, owner, operands);
    }
  }

  /**
   * A stack overflow can leave a multimethod's lock held, which would block every later call. The
   * lock is not needed here: methods never change after linking, and the cache is immutable. A
   * local ref belongs to one run, which could only deadlock itself on the ref's lock.
   */
  private boolean isNeedlessLocking(MethodInsnNode call) {
    return LOCK_FREE_CLASSES.contains(className) && call.name.matches("lock|tryLock|unlock");
  }

  /** No call can observe these readings, and recording one would cost every dosync a map entry. */
  private boolean isTransactionTiming(MethodInsnNode call) {
    return className.equals("clojure/lang/LockingTransaction") && call.name.equals("nanoTime");
  }

  private boolean isReflectiveAccess(MethodInsnNode call) {
    if (!className.equals("clojure/lang/Reflector")) {
      return false;
    }
    return switch (call.owner) {
      case "java/lang/reflect/Constructor" -> call.name.equals("newInstance");
      case "java/lang/reflect/Field" -> call.name.equals("get") || call.name.equals("set");
      case "java/lang/reflect/Method" -> call.name.equals("invoke");
      default -> false;
    };
  }

  private static void redirectCall(MethodInsnNode call, String owner, Type[] operands) {
    call.desc = Type.getMethodDescriptor(Type.getReturnType(call.desc), operands);
    call.owner = owner;
    call.itf = false;
    call.setOpcode(Opcodes.INVOKESTATIC);
  }

  /** Moves the operands to unused locals, passes them to each check, and loads them again. */
  private static void insertChecks(
      MethodNode method,
      AbstractInsnNode call,
      List<GuardTable.Check> checks,
      Type[] operands,
      int firstFreeLocal) {
    if (checks.isEmpty()) {
      return;
    }
    int[] locals = new int[operands.length + 1];
    locals[0] = firstFreeLocal;
    InsnList code = new InsnList();
    for (int index = 0; index < operands.length; index++) {
      code.insert(new VarInsnNode(operands[index].getOpcode(Opcodes.ISTORE), locals[index]));
      locals[index + 1] = locals[index] + operands[index].getSize();
    }
    method.maxLocals = Math.max(method.maxLocals, locals[operands.length]);
    for (GuardTable.Check check : checks) {
      Method guard = check.guard();
      for (int offset = 0; offset < guard.getParameterCount(); offset++) {
        int index = check.operandIndex() + offset;
        code.add(new VarInsnNode(operands[index].getOpcode(Opcodes.ILOAD), locals[index]));
      }
      String owner = Type.getInternalName(guard.getDeclaringClass());
      code.add(
          new MethodInsnNode(
              Opcodes.INVOKESTATIC, owner, guard.getName(), Type.getMethodDescriptor(guard)));
    }
    for (int index = 0; index < operands.length; index++) {
      code.add(new VarInsnNode(operands[index].getOpcode(Opcodes.ILOAD), locals[index]));
    }
    method.instructions.insertBefore(call, code);
  }

  /** Returns the receiver, unless the method is static or a constructor, and the arguments. */
  private static Type[] getOperands(MethodInsnNode call) {
    List<Type> operands = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (call.getOpcode() != Opcodes.INVOKESTATIC && !call.name.equals("<init>")) {
      operands.add(0, Type.getObjectType(call.owner));
    }
    return operands.toArray(new Type[0]);
  }

  /** Turns a reference such as {@code BigInteger::pow} into one to a method that makes the call. */
  private void wrapGuardedMethodReferences(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof InvokeDynamicInsnNode call) {
        for (int index = 0; index < call.bsmArgs.length; index++) {
          if (call.bsmArgs[index] instanceof Handle target
              && (GuardTable.hasGuards(target.getOwner())
                  || isTypeQuery(target.getOwner(), target.getName(), target.getDesc()))
              && target.getTag() >= Opcodes.H_INVOKEVIRTUAL) {
            call.bsmArgs[index] = addWrapperMethod(target, Type.getArgumentTypes(call.desc));
          }
        }
      }
    }
  }

  private Handle addWrapperMethod(Handle target, Type[] capturedTypes) {
    int opcode =
        switch (target.getTag()) {
          case Opcodes.H_INVOKESTATIC -> Opcodes.INVOKESTATIC;
          case Opcodes.H_NEWINVOKESPECIAL -> Opcodes.INVOKESPECIAL;
          default -> target.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
        };
    MethodInsnNode call =
        new MethodInsnNode(
            opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
    boolean isConstructor = opcode == Opcodes.INVOKESPECIAL;
    Type result = isConstructor ? Type.getObjectType(call.owner) : Type.getReturnType(call.desc);
    Type[] operands = getOperands(call);
    // A static method must declare the exact type of a captured receiver.
    System.arraycopy(capturedTypes, 0, operands, 0, capturedTypes.length);
    MethodNode wrapper =
        new MethodNode(
            Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC,
            "guarded$" + wrapperCount++,
            Type.getMethodDescriptor(result, operands),
            null,
            null);
    if (isConstructor) {
      wrapper.instructions.add(new TypeInsnNode(Opcodes.NEW, call.owner));
      wrapper.instructions.add(new InsnNode(Opcodes.DUP));
    }
    for (Type operand : operands) {
      wrapper.visitVarInsn(operand.getOpcode(Opcodes.ILOAD), wrapper.maxLocals);
      wrapper.maxLocals += operand.getSize();
    }
    wrapper.instructions.add(call);
    wrapper.visitInsn(result.getOpcode(Opcodes.IRETURN));
    wrapper.maxStack = wrapper.maxLocals + 2;
    writeMethod(wrapper);
    return new Handle(Opcodes.H_INVOKESTATIC, className, wrapper.name, wrapper.desc, isInterface);
  }

  private static MethodInsnNode createStep() {
    return createGuardCall("step", "()V");
  }

  private static MethodInsnNode createGuardCall(String name, String descriptor) {
    return new MethodInsnNode(Opcodes.INVOKESTATIC, GUARD, name, descriptor);
  }
}
