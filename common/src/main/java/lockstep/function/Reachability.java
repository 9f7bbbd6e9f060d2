package lockstep.function;

import clojure.lang.Compiler;
import clojure.lang.IRecord;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import lockstep.handle.DeliveryHandle;
import lockstep.value.UnencodableValueException;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Finds the application classes, methods and fields that a call can reach. An instance method is
 * reachable if reachable code calls any method of its name, or if built-in code can call it.
 */
final class Reachability {
  /** Receives what the analysis finds besides code. */
  interface Listener {
    void onInstantiated(Class<?> type);

    void onStaticField(ReachedClass owner, FieldNode field);

    /** Returns the Clojure record classes that could implement a reached interface. */
    List<Class<?>> listRecordClasses();

    /**
     * Returns whether to ship {@code record}, on which unhinted interop may call any of {@code
     * calledNames}.
     */
    boolean acceptsGuessedRecord(Class<?> record, Set<String> calledNames);
  }

  private static final Pattern EVAL_SEGMENT = Pattern.compile("\\$eval\\d+(?=\\$)");
  private static final Pattern GENERATED_NUMBER = Pattern.compile("__\\d+|(?<=\\$eval)\\d+");

  /**
   * The step of a path after which the code is Lockstep's, whose declarations no user can change.
   */
  private static final Pattern API_STEP = Pattern.compile("#'lockstep\\.(core|async)/");

  private static final ClassValue<Set<String>> OVERRIDABLE_METHOD_NAMES =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          Set<String> names = new HashSet<>();
          listDirectSupertypes(type).forEach(supertype -> names.addAll(get(supertype)));
          if (BuiltIns.isBuiltInClass(type)) {
            for (Method method : type.getDeclaredMethods()) {
              if ((method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE)) == 0) {
                names.add(method.getName());
              }
            }
          }
          return names;
        }
      };

  final Map<Class<?>, ReachedClass> classes = new LinkedHashMap<>();

  private final WorkQueue queue;
  private final Listener listener;
  private final Set<String> usedNames = new HashSet<>();
  private final Map<String, Integer> nameCounts = new HashMap<>();
  private final Set<String> calledNames = new HashSet<>();

  /** The instance methods of reached types that no reachable code calls yet, by name. */
  private final Map<String, List<Runnable>> uncalledMethods = new HashMap<>();

  /** Whether interop may call {@code Var.getRawRoot}, which ignores the bindings of a Var. */
  boolean readsVarRoots;

  Reachability(WorkQueue queue, Listener listener) {
    this.queue = queue;
    this.listener = listener;
  }

  /** Adds {@code type} with no members and no supertypes. */
  ReachedClass reachClass(Class<?> type) {
    ReachedClass reached = classes.get(type);
    if (reached == null) {
      String name = assignName(type);
      String path = queue.getPath().isEmpty() ? describeClass(type, name) : queue.getPath();
      reached = new ReachedClass(ClassModel.of(type), name, path);
      classes.put(type, reached);
      for (Class<?> host : new Class<?>[] {type.getNestHost(), type.getEnclosingClass()}) {
        if (host != null) {
          reachClass(host);
        }
      }
    }
    return reached;
  }

  boolean hasOtherDefinition(Class<?> type) {
    return usedNames.contains(type.getName()) && !classes.containsKey(type);
  }

  private static String describeClass(Class<?> type, String name) {
    return ClassLayout.isClosure(type)
        ? Compiler.demunge(name.replaceFirst("^shipped\\.", ""))
        : name;
  }

  /** Numbers generated classes in order of discovery, which is the same in every process. */
  private String assignName(Class<?> type) {
    String name = type.isHidden() ? LambdaClasses.getName(type) : type.getName();
    if (!type.isHidden() && !ClassLayout.isClosure(type)) {
      if (!usedNames.add(name)) {
        throw new UnencodableValueException(
            "the function reaches two definitions of "
                + name
                + "; reload the namespaces that use it");
      }
      return name;
    }
    String plainName =
        GENERATED_NUMBER.matcher(EVAL_SEGMENT.matcher(name).replaceAll("")).replaceAll("");
    boolean isNumbered = GENERATED_NUMBER.matcher(name).find();
    // A server has its own classes in Clojure's packages.
    String prefix = name.startsWith("clojure.") ? "shipped." : "";
    String candidate = prefix + plainName;
    while (isNumbered || !usedNames.add(candidate)) {
      candidate = prefix + plainName + "__" + nameCounts.merge(plainName, 1, Integer::sum);
      isNumbered = false;
    }
    return candidate;
  }

  /** Adds {@code type} with its supertypes, and the classes that state may instantiate it with. */
  void reachType(Class<?> type) {
    if (type.isArray()) {
      reachType(type.getComponentType());
      return;
    } else if (BuiltIns.isBuiltInClass(type)) {
      return;
    } else if (DeliveryHandle.class.isAssignableFrom(type)) {
      throw new UnencodableValueException(
          API_STEP.matcher(queue.getPath()).find()
              ? ClientOnly.REFUSAL
              : ClientOnly.REFUSAL
                  + ". To pass a Delivery to acknowledge or isHeld there, declare it as"
                  + " lockstep.handle.DeliveryHandle");
    }
    ReachedClass reached = reachClass(type);
    if (reached.isUsedAsType) {
      return;
    }
    reached.isUsedAsType = true;
    listDirectSupertypes(type).forEach(this::reachType);
    for (MethodNode method : reached.model.node.methods) {
      if ((method.access & Opcodes.ACC_STATIC) != 0 || method.name.equals("<init>")) {
        continue;
      }
      if (calledNames.contains(method.name)) {
        reachMethod(reached, method);
      } else {
        uncalledMethods
            .computeIfAbsent(method.name, name -> new ArrayList<>())
            .add(() -> reachMethod(reached, method));
      }
    }
    if (type.isRecord() || type.isEnum() || IRecord.class.isAssignableFrom(type)) {
      reachInstance(type);
      reachMethods(reached, Set.of("<init>", "getBasis", "values"));
    }
    if (type.isEnum()) {
      reached.model.node.fields.stream()
          .filter(field -> (field.access & Opcodes.ACC_ENUM) != 0)
          .forEach(field -> reachField(reached, field));
    } else if (type.isSealed()) {
      List.of(type.getPermittedSubclasses()).forEach(this::reachType);
    } else if (type.isInterface()) {
      listener.listRecordClasses().stream().filter(type::isAssignableFrom).forEach(this::reachType);
    }
  }

  /** Adds what an instance of {@code type} needs: its fields, and the methods of built-in types. */
  void reachInstance(Class<?> type) {
    if (BuiltIns.isBuiltInClass(type)) {
      return;
    }
    ReachedClass reached = reachClass(type);
    if (reached.isInstantiated) {
      return;
    }
    reached.isInstantiated = true;
    listener.onInstantiated(type);
    reachType(type);
    for (FieldNode field : reached.model.node.fields) {
      if ((field.access & Opcodes.ACC_STATIC) == 0) {
        reachField(reached, field);
      }
    }
    for (Class<?> owner : listApplicationSupertypes(type)) {
      reachMethods(reachClass(owner), OVERRIDABLE_METHOD_NAMES.get(type));
    }
    if (type.getSuperclass() != null) {
      reachInstance(type.getSuperclass());
    }
  }

  /** Adds the instance methods called {@code name} of every reached type, now and later. */
  void reachCalledName(String name) {
    if (calledNames.add(name)) {
      List<Runnable> methods = uncalledMethods.remove(name);
      if (methods != null) {
        methods.forEach(Runnable::run);
      }
    }
  }

  private void reachMethods(ReachedClass owner, Set<String> names) {
    for (MethodNode method : owner.model.node.methods) {
      if (names.contains(method.name)) {
        reachMethod(owner, method);
      }
    }
  }

  private void reachMethod(ReachedClass owner, MethodNode method) {
    if (owner.methods.add(method)) {
      if ((method.access & Opcodes.ACC_STATIC) != 0 || method.name.equals("<init>")) {
        queue.add(owner.path, () -> initializeClass(owner.model.type));
      }
      queue.add(owner.path, () -> scanMethod(owner.model, method));
    }
  }

  /** A server runs no static initializer, and one may fill the static fields of other classes. */
  private static void initializeClass(Class<?> type) {
    try {
      if (!type.isHidden()) {
        Class.forName(type.getName(), true, type.getClassLoader());
      }
    } catch (ClassNotFoundException | LinkageError e) {
      throw new UnencodableValueException(
          "cannot initialize " + type.getName() + ": " + (e.getCause() == null ? e : e.getCause()),
          e);
    }
  }

  private void reachField(ReachedClass owner, FieldNode field) {
    if (owner.fields.add(field)) {
      reachConstant(owner.model, Type.getType(field.desc));
      if ((field.access & Opcodes.ACC_STATIC) != 0 && field.value == null) {
        listener.onStaticField(owner, field);
      }
    }
  }

  private void scanMethod(ClassModel model, MethodNode method) {
    if ((method.access & Opcodes.ACC_STATIC) == 0) {
      reachType(model.type);
    }
    reachConstant(model, Type.getMethodType(method.desc));
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      reachNamedType(model, block.type);
    }
    SourceLocations locations = model.locations;
    boolean usesReflection = false;
    for (AbstractInsnNode instruction : method.instructions) {
      if (locations != null) {
        queue.setLocation(() -> locations.describeInstruction(method, instruction));
      }
      if (instruction instanceof MethodInsnNode call) {
        usesReflection |= call.owner.equals("clojure/lang/Reflector");
        // Clojure reads each Var that is not dynamic with this call, directly on a constant field.
        readsVarRoots |=
            call.name.equals("getRawRoot") && !(call.getPrevious() instanceof FieldInsnNode);
        reachCall(
            model, call.getOpcode() == Opcodes.INVOKESTATIC, call.owner, call.name, call.desc);
      } else if (instruction instanceof FieldInsnNode access) {
        reachFieldAccess(model, access.owner, access.name, access.desc);
      } else if (instruction instanceof TypeInsnNode operation) {
        reachNamedType(model, operation.desc);
      } else if (instruction instanceof LdcInsnNode load) {
        reachConstant(model, load.cst);
      } else if (instruction instanceof MultiANewArrayInsnNode creation) {
        reachNamedType(model, creation.desc);
      } else if (instruction instanceof InvokeDynamicInsnNode call) {
        reachCalledName(call.name);
        reachConstant(model, Type.getMethodType(call.desc));
        reachConstant(model, call.bsm);
        List.of(call.bsmArgs).forEach(argument -> reachConstant(model, argument));
      } else if (instruction instanceof FrameNode frame) {
        reachFrameTypes(model, frame.local);
        reachFrameTypes(model, frame.stack);
      }
    }
    if (usesReflection) {
      reachReflectiveTargets(model, method);
    }
  }

  /** Treats each string in a method with unhinted interop as the possible name of a member. */
  private void reachReflectiveTargets(ClassModel model, MethodNode method) {
    Set<String> names = new LinkedHashSet<>();
    List<Class<?>> types = new ArrayList<>();
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof LdcInsnNode load && load.cst instanceof String name) {
        names.add(name);
      } else if (instruction instanceof LdcInsnNode load && load.cst instanceof Type type) {
        types.add(model.resolveClass(type.getInternalName()));
      } else if (instruction instanceof MethodInsnNode call
          && call.name.equals("invokeConstructor")) {
        names.add("<init>");
      }
    }
    readsVarRoots |= names.contains("getRawRoot");
    names.forEach(this::reachCalledName);
    for (Class<?> record : listener.listRecordClasses()) {
      if (Arrays.stream(record.getFields()).map(Field::getName).anyMatch(names::contains)
          || Arrays.stream(record.getDeclaredMethods())
              .map(Method::getName)
              .filter(names::contains)
              .anyMatch(name -> !OVERRIDABLE_METHOD_NAMES.get(record).contains(name))) {
        boolean isReached = classes.containsKey(record) && reachClass(record).isUsedAsType;
        if (!isReached && listener.acceptsGuessedRecord(record, calledNames)) {
          reachType(record);
        }
      }
    }
    for (Class<?> type : types) {
      if (!type.isArray() && !BuiltIns.isBuiltInClass(type)) {
        if (names.contains("<init>")) {
          reachInstance(type);
        }
        reachMethods(reachClass(type), names);
      }
    }
  }

  private void reachFrameTypes(ClassModel model, @Nullable List<Object> entries) {
    for (Object entry : entries == null ? List.of() : entries) {
      if (entry instanceof String internalName) {
        reachNamedType(model, internalName);
      }
    }
  }

  private void reachNamedType(ClassModel model, @Nullable String internalName) {
    if (internalName != null && !isBuiltInName(internalName)) {
      reachType(model.resolveClass(internalName));
    }
  }

  /** Returns true for the common built-in classes, without loading them. */
  static boolean isBuiltInName(String internalName) {
    return internalName.startsWith("java/") || internalName.startsWith("clojure/lang/");
  }

  private void reachConstant(ClassModel model, Object constant) {
    if (constant instanceof Type type && type.getSort() == Type.METHOD) {
      List.of(type.getArgumentTypes()).forEach(argument -> reachConstant(model, argument));
      reachConstant(model, type.getReturnType());
    } else if (constant instanceof Type type && type.getSort() >= Type.ARRAY) {
      reachNamedType(model, type.getInternalName());
    } else if (constant instanceof Handle handle && handle.getTag() <= Opcodes.H_PUTSTATIC) {
      reachFieldAccess(model, handle.getOwner(), handle.getName(), handle.getDesc());
    } else if (constant instanceof Handle handle) {
      boolean isStatic = handle.getTag() == Opcodes.H_INVOKESTATIC;
      reachCall(model, isStatic, handle.getOwner(), handle.getName(), handle.getDesc());
    }
  }

  private void reachCall(
      ClassModel model, boolean isStatic, String ownerName, String name, String descriptor) {
    boolean isConstructor = name.equals("<init>");
    if (!isStatic && !isConstructor) {
      reachNamedType(model, ownerName);
      reachCalledName(name);
      return;
    } else if (isBuiltInName(ownerName)) {
      return;
    }
    Class<?> owner = model.resolveClass(ownerName);
    if (isConstructor) {
      reachInstance(owner);
    }
    for (Class<?> type : listApplicationSupertypes(owner)) {
      ReachedClass candidate = reachClass(type);
      MethodNode method = candidate.model.findMethod(name, descriptor);
      if (method != null) {
        reachMethod(candidate, method);
        return;
      }
      reachType(owner);
    }
  }

  private void reachFieldAccess(
      ClassModel model, String ownerName, String name, String descriptor) {
    if (isBuiltInName(ownerName)) {
      return;
    }
    Class<?> owner = model.resolveClass(ownerName);
    for (Class<?> type : listApplicationSupertypes(owner)) {
      ReachedClass candidate = reachClass(type);
      for (FieldNode field : candidate.model.node.fields) {
        if (field.name.equals(name) && field.desc.equals(descriptor)) {
          reachField(candidate, field);
          return;
        }
      }
      reachType(owner);
    }
  }

  /** Returns {@code type} and its supertypes, nearest first, without the built-in ones. */
  private static Set<Class<?>> listApplicationSupertypes(Class<?> type) {
    Set<Class<?>> types = new LinkedHashSet<>();
    if (!BuiltIns.isBuiltInClass(type)) {
      types.add(type);
      listDirectSupertypes(type).forEach(parent -> types.addAll(listApplicationSupertypes(parent)));
    }
    return types;
  }

  private static List<Class<?>> listDirectSupertypes(Class<?> type) {
    List<Class<?>> supertypes = new ArrayList<>(List.of(type.getInterfaces()));
    supertypes.sort((first, second) -> first.getName().compareTo(second.getName()));
    if (type.getSuperclass() != null) {
      supertypes.add(0, type.getSuperclass());
    }
    return supertypes;
  }
}
