package lockstep.function;

import clojure.lang.Compiler;
import clojure.lang.IRecord;
import clojure.lang.Keyword;
import clojure.lang.KeywordLookupSite;
import clojure.lang.RT;
import clojure.lang.RestFn;
import java.util.HashMap;
import java.util.Map;
import lockstep.value.Reflection;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Rewrites what the Clojure compiler generates so that it writes no static field, loads no class by
 * name, and does not depend on the class names of one Clojure release. It leaves other code as is.
 */
final class ClojureNormalizer {
  /** The constant that replaces the inline cache of a keyword call site. */
  record KeywordSite(Keyword keyword) {}

  private static final Type OBJECT = Type.getType(Object.class);
  private static final Type FUNCTION = Type.getObjectType("clojure/lang/IFn");
  private static final Type SEQ = Type.getObjectType("clojure/lang/ISeq");
  private static final Type RUNTIME = Type.getObjectType("clojure/lang/RT");
  private static final int SYNTHETIC_STATIC =
      Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;

  private final ClassModel model;
  private final Map<String, String> bridgeNames = new HashMap<>();

  ClojureNormalizer(ClassModel model) {
    this.model = model;
  }

  void normalizeClass() {
    ClosureNormalizer closureNormalizer = new ClosureNormalizer(model);
    closureNormalizer.normalizeDeclarations();
    for (MethodNode method : model.node.methods.toArray(new MethodNode[0])) {
      if (method.name.equals("getLookupThunk") && IRecord.class.isAssignableFrom(model.type)) {
        // It only serves inline caches, and would add one class per field.
        method.instructions.clear();
        method.instructions.add(new InsnNode(Opcodes.ACONST_NULL));
        method.instructions.add(new InsnNode(Opcodes.ARETURN));
      }
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof FieldInsnNode access && access.owner.equals(model.node.name)) {
          removeInlineCache(method, access);
        } else if (instruction instanceof FieldInsnNode access && isSpecAssertFlag(access)) {
          copySpecAssertFlag(access);
        } else if (instruction instanceof MethodInsnNode call
            && call.getOpcode() == Opcodes.INVOKESTATIC) {
          normalizeStaticCall(method, call);
        }
      }
      closureNormalizer.normalizeUses(method);
    }
  }

  private static boolean isSpecAssertFlag(FieldInsnNode access) {
    return access.getOpcode() == Opcodes.GETSTATIC
        && access.owner.equals(RUNTIME.getInternalName())
        && access.name.equals("checkSpecAsserts");
  }

  /** Makes {@code s/assert} read a field of its own class, which has the client's setting. */
  private void copySpecAssertFlag(FieldInsnNode access) {
    access.owner = model.node.name;
    if (model.syntheticConstants.put(access.name, Reflection.getField(RT.class, access.name))
        == null) {
      model.node.fields.add(new FieldNode(SYNTHETIC_STATIC, access.name, access.desc, null, null));
    }
  }

  /** Makes a protocol call site always miss its cache, and a keyword call site never. */
  private void removeInlineCache(MethodNode method, FieldInsnNode access) {
    boolean isThunk = access.name.startsWith("__thunk__");
    if (!isThunk
        && !access.name.startsWith("__site__")
        && !access.name.startsWith("__cached_class__")) {
      return;
    }
    if (access.getOpcode() == Opcodes.PUTSTATIC) {
      method.instructions.set(access, new InsnNode(Opcodes.POP));
    } else if (isThunk) {
      Object site = readStaticField(model.type, access.name.replace("__thunk__", "__site__"));
      Object keyword =
          Reflection.getRequiredValue(Reflection.getField(KeywordLookupSite.class, "k"), site);
      model.syntheticConstants.put(access.name, new KeywordSite((Keyword) keyword));
    } else {
      method.instructions.set(access, new InsnNode(Opcodes.ACONST_NULL));
    }
  }

  private static Object readStaticField(Class<?> type, String name) {
    return Reflection.getRequiredValue(Reflection.getField(type, name), null);
  }

  private void normalizeStaticCall(MethodNode method, MethodInsnNode call) {
    if (call.owner.equals(RUNTIME.getInternalName())
        && call.name.equals("classForName")
        && call.getPrevious() instanceof LdcInsnNode load
        && load.cst instanceof String className) {
      load.cst = Type.getObjectType(className.replace('.', '/'));
      method.instructions.remove(call);
    } else if (call.name.equals("invokeStatic") && call.owner.startsWith("clojure/")) {
      Class<?> target = model.resolveClass(call.owner);
      Object function = findLinkedFunction(target);
      if (function != null) {
        call.name =
            bridgeNames.computeIfAbsent(
                call.owner + call.desc, key -> addBridge(function, target, call.desc));
        call.owner = model.node.name;
      }
    }
  }

  /** Returns the constant that stands for {@code target}, or null if its code is shipped. */
  private static @Nullable Object findLinkedFunction(Class<?> target) {
    BuiltIns.BuiltInFunction function = BuiltIns.findFunction(target);
    if (function == null) {
      return Substitute.findForVar("#'" + Compiler.demunge(target.getName()));
    }
    return function.readsHierarchy() ? function.var().getRawRoot() : function;
  }

  /** Adds a static method that replaces a direct link to {@code function}; returns its name. */
  private String addBridge(Object function, Class<?> target, String descriptor) {
    String name = "link$" + bridgeNames.size();
    model.node.fields.add(
        new FieldNode(SYNTHETIC_STATIC, name, FUNCTION.getDescriptor(), null, null));
    model.syntheticConstants.put(name, function);
    MethodNode bridge = new MethodNode(SYNTHETIC_STATIC, name, descriptor, null, null);
    GeneratorAdapter code = new GeneratorAdapter(bridge, SYNTHETIC_STATIC, name, descriptor);
    code.getStatic(Type.getObjectType(model.node.name), name, FUNCTION);
    Type[] parameters = Type.getArgumentTypes(descriptor);
    Type[] boxedParameters = new Type[parameters.length];
    for (int index = 0; index < parameters.length; index++) {
      code.loadArg(index);
      code.valueOf(parameters[index]);
      boxedParameters[index] = OBJECT;
    }
    int lastIndex = parameters.length - 1;
    if (RestFn.class.isAssignableFrom(target)
        && lastIndex >= 0
        && parameters[lastIndex].equals(SEQ)) {
      for (int index = 0; index < lastIndex; index++) {
        code.invokeStatic(RUNTIME, new Method("cons", SEQ, new Type[] {OBJECT, OBJECT}));
      }
      code.invokeInterface(FUNCTION, new Method("applyTo", OBJECT, new Type[] {SEQ}));
    } else {
      code.invokeInterface(FUNCTION, new Method("invoke", OBJECT, boxedParameters));
    }
    code.unbox(Type.getReturnType(descriptor));
    code.returnValue();
    model.node.methods.add(bridge);
    return name;
  }
}
