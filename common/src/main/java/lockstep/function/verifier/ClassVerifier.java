package lockstep.function.verifier;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.function.SourceLocations;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/** Verifies one class of a bundle. Class names are internal names, with slashes. */
final class ClassVerifier {
  /** A shipped class in these packages could replace one that the checks depend on. */
  private static final List<String> RESERVED_PACKAGES =
      List.of("java/", "clojure/lang/", "lockstep/sandbox/guard/");

  /** Other classes have guarded methods, which a subclass could call under its own name. */
  private static final Set<String> SUPERCLASSES =
      Set.of(
          "clojure/lang/AFn",
          "clojure/lang/AFunction",
          "clojure/lang/RestFn",
          "java/lang/Enum",
          "java/lang/Exception",
          "java/lang/IllegalArgumentException",
          "java/lang/IllegalStateException",
          "java/lang/Object",
          "java/lang/Record",
          "java/lang/RuntimeException");

  /** Void methods of those superclasses that a shipped interface must not expose by declaring. */
  private static final Set<String> REFUSED_INHERITED_METHODS =
      Set.of("notify", "notifyAll", "printStackTrace", "wait");

  private static final Set<String> BOOTSTRAP_CLASSES =
      Set.of(
          "java/lang/invoke/LambdaMetafactory",
          "java/lang/invoke/StringConcatFactory",
          "java/lang/runtime/ObjectMethods",
          "java/lang/runtime/SwitchBootstraps");

  private final Map<String, ClassNode> shippedClasses;
  private final ClassNode node;
  private final String path;
  private final byte[] classFile;
  private @Nullable MethodNode currentMethod;
  private @Nullable AbstractInsnNode currentInstruction;

  ClassVerifier(
      Map<String, ClassNode> shippedClasses, ClassNode node, String path, byte[] classFile) {
    this.classFile = classFile;
    this.shippedClasses = shippedClasses;
    this.node = node;
    this.path = path;
  }

  void verifyClass() {
    for (String reservedPackage : RESERVED_PACKAGES) {
      if (node.name.startsWith(reservedPackage)) {
        throw refuseClass("its package is reserved. Move it to another package");
      }
    }
    if (!SUPERCLASSES.contains(node.superName) && !shippedClasses.containsKey(node.superName)) {
      throw refuseClass("it extends " + toBinaryName(node.superName) + ". Use interfaces instead");
    }
    node.methods.forEach(this::verifyMethod);
  }

  private void verifyMethod(MethodNode method) {
    if (method.name.equals("<clinit>")) {
      throw refuseClass("it has a static initializer. Ship its constants as data");
    }
    if (method.name.equals("finalize") && method.desc.equals("()V")) {
      throw refuseClass("its finalizer would run on another thread. Remove the finalizer");
    }
    if ((method.access & Opcodes.ACC_NATIVE) != 0) {
      throw refuseClass("its method " + method.name + " is native. Call it in the client");
    }
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      // An abort leaves a method by passing through handlers, which therefore must lead forward.
      if (method.instructions.indexOf(block.handler) < method.instructions.indexOf(block.start)) {
        throw refuseClass("an exception handler precedes its try block. Recompile the class");
      }
    }
    currentMethod = method;
    for (AbstractInsnNode instruction : method.instructions) {
      currentInstruction = instruction;
      verifyInstruction(instruction);
    }
    currentMethod = null;
  }

  private String getLocatedPath() {
    return currentMethod == null
        ? path
        : SourceLocations.appendLocation(
            path,
            new SourceLocations(node, classFile)
                .describeInstruction(currentMethod, currentInstruction));
  }

  private void verifyInstruction(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      if (!isLocalVarDeclaration(call)) {
        verifyCall(call.owner, call.name, call.desc);
      }
    } else if (instruction instanceof FieldInsnNode access) {
      verifyFieldAccess(opcode, access.owner, access.name, access.desc);
    } else if (instruction instanceof InvokeDynamicInsnNode call) {
      verifyDynamicCall(call);
    } else if (instruction instanceof LdcInsnNode load
        && (load.cst instanceof Handle || load.cst instanceof ConstantDynamic)) {
      throw refuseClass("it loads a method handle or a dynamic constant. Use a lambda");
    } else if (opcode == Opcodes.JSR || opcode == Opcodes.RET) {
      throw refuseClass("it uses the jsr instruction. Recompile the class");
    } else if (opcode == Opcodes.MULTIANEWARRAY) {
      throw refuseClass("it allocates a multidimensional array. Allocate each row separately");
    }
  }

  /** Matches {@code Var.create().setDynamic()}, the expansion of {@code with-local-vars}. */
  private static boolean isLocalVarDeclaration(MethodInsnNode call) {
    if (!isVarMethod(call, "setDynamic")) {
      return false;
    }
    AbstractInsnNode previous = call.getPrevious();
    while (previous != null && previous.getOpcode() == Opcodes.CHECKCAST) {
      previous = previous.getPrevious();
    }
    return previous instanceof MethodInsnNode creation && isVarMethod(creation, "create");
  }

  private static boolean isVarMethod(MethodInsnNode call, String name) {
    return call.owner.equals("clojure/lang/Var") && call.name.equals(name);
  }

  private void verifyDynamicCall(InvokeDynamicInsnNode call) {
    if (!BOOTSTRAP_CLASSES.contains(call.bsm.getOwner())) {
      throw refuseMember(call.bsm.getOwner(), call.bsm.getName());
    }
    for (Object argument : call.bsmArgs) {
      if (argument instanceof ConstantDynamic) {
        throw refuseClass("it loads a dynamic constant. Use if instead of this switch");
      }
      if (argument instanceof Handle handle) {
        if (handle.getTag() >= Opcodes.H_INVOKEVIRTUAL) {
          verifyCall(handle.getOwner(), handle.getName(), handle.getDesc());
        } else if (handle.getTag() == Opcodes.H_GETFIELD) {
          verifyFieldAccess(
              Opcodes.GETFIELD, handle.getOwner(), handle.getName(), handle.getDesc());
        } else {
          throw refuseMember(handle.getOwner(), handle.getName());
        }
      }
    }
  }

  private void verifyFieldAccess(int opcode, String owner, String name, String descriptor) {
    if (opcode == Opcodes.PUTSTATIC) {
      throw new VerificationException(
          getLocatedPath(),
          "The write to the static field %s/%s is refused because other calls share the field."
                  .formatted(toBinaryName(owner), name)
              + " Keep the state in an atom or a ref.");
    }
    for (String type : listSupertypes(owner)) {
      ClassNode shippedClass = shippedClasses.get(type);
      if (shippedClass == null
          ? opcode != Opcodes.PUTFIELD && MemberAllowlist.isFieldAllowed(toBinaryName(type), name)
          : shippedClass.fields.stream()
              .anyMatch(field -> field.name.equals(name) && field.desc.equals(descriptor))) {
        return;
      }
    }
    throw refuseMember(owner, name);
  }

  private void verifyCall(String owner, String name, String descriptor) {
    if (REFUSED_INHERITED_METHODS.contains(name) && descriptor.endsWith(")V")) {
      throw refuseMember(owner, name);
    }
    for (String type : listSupertypes(owner)) {
      ClassNode shippedClass = shippedClasses.get(type);
      if (shippedClass == null
          ? MemberAllowlist.isMethodAllowed(toBinaryName(type), name)
          : shippedClass.methods.stream()
              .anyMatch(method -> method.name.equals(name) && method.desc.equals(descriptor))) {
        return;
      }
    }
    throw refuseMember(owner, name);
  }

  /** Returns {@code owner} and its supertypes, up to and including the first built-in ones. */
  private Set<String> listSupertypes(String owner) {
    Set<String> supertypes = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(owner));
    while (!pending.isEmpty()) {
      String type = pending.remove();
      ClassNode shippedClass = shippedClasses.get(type);
      if (supertypes.add(type) && shippedClass != null) {
        pending.add(shippedClass.superName);
        pending.addAll(shippedClass.interfaces);
      }
    }
    return supertypes;
  }

  private VerificationException refuseMember(String owner, String name) {
    return new VerificationException(
        getLocatedPath(), MemberAllowlist.describeRefusal(toBinaryName(owner), name));
  }

  private VerificationException refuseClass(String reason) {
    return new VerificationException(
        getLocatedPath(),
        "The class " + toBinaryName(node.name) + " is refused because " + reason + ".");
  }

  private static String toBinaryName(String internalName) {
    return internalName.replace('/', '.');
  }
}
