package lockstep.function;

import java.io.Serializable;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import lockstep.value.UnencodableValueException;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Generates an ordinary class for a Java lambda, whose own class is hidden and has no class file. A
 * serializable lambda names the method that implements it.
 */
final class LambdaClasses {
  private record Target(int kind, Type owner, String name, String descriptor, String lambdaType) {}

  private static final ClassValue<AtomicReference<Target>> TARGETS =
      new ClassValue<>() {
        @Override
        protected AtomicReference<Target> computeValue(Class<?> type) {
          return new AtomicReference<>();
        }
      };

  private LambdaClasses() {}

  /** Returns why lambdas of the hidden class {@code type} cannot be shipped, or null. */
  static @Nullable String findRefusal(Class<?> type) {
    if (BuiltIns.isBuiltInClass(type)) {
      return "a library method created this lambda; write the function as a lambda of your own";
    }
    return Serializable.class.isAssignableFrom(type)
        ? null
        : "a captured lambda must be Serializable; declare it with a Serializable functional"
            + " interface, or create it inside the shipped function";
  }

  /** Records the implementation of {@code lambda}, for {@link #generateClass}. */
  static void registerLambda(Object lambda) {
    AtomicReference<Target> target = TARGETS.get(lambda.getClass());
    if (target.get() != null) {
      return;
    }
    try {
      Method writeReplace = lambda.getClass().getDeclaredMethod("writeReplace");
      writeReplace.setAccessible(true);
      SerializedLambda description = (SerializedLambda) writeReplace.invoke(lambda);
      target.set(
          new Target(
              description.getImplMethodKind(),
              Type.getObjectType(description.getImplClass()),
              description.getImplMethodName(),
              description.getImplMethodSignature(),
              description.getInstantiatedMethodType()));
    } catch (ReflectiveOperationException e) {
      throw new UnencodableValueException("cannot read the lambda " + lambda.getClass(), e);
    }
  }

  /** Returns the name of the class that stands for the lambda class {@code type}. */
  static String getName(Class<?> type) {
    return type.getNestHost().getName() + "$Lambda__0";
  }

  static ClassNode generateClass(Class<?> type) {
    ClassNode node = new ClassNode();
    node.visit(
        Opcodes.V17,
        Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL | Opcodes.ACC_SUPER,
        getName(type).replace('.', '/'),
        null,
        "java/lang/Object",
        Arrays.stream(type.getInterfaces()).map(Type::getInternalName).toArray(String[]::new));
    for (Field field : ClassLayout.of(type).fields) {
      String descriptor = Type.getDescriptor(field.getType());
      node.fields.add(new FieldNode(Opcodes.ACC_FINAL, field.getName(), descriptor, null, null));
    }
    for (Method method : type.getDeclaredMethods()) {
      if (Modifier.isPublic(method.getModifiers())) {
        node.methods.add(generateMethod(node, type, method));
      }
    }
    return node;
  }

  private static MethodNode generateMethod(ClassNode node, Class<?> type, Method declaration) {
    Target target = Objects.requireNonNull(TARGETS.get(type).get());
    String descriptor = Type.getMethodDescriptor(declaration);
    MethodNode method =
        new MethodNode(Opcodes.ACC_PUBLIC, declaration.getName(), descriptor, null, null);
    GeneratorAdapter code = new GeneratorAdapter(method, method.access, method.name, descriptor);
    boolean isConstructor = target.kind() == MethodHandleInfo.REF_newInvokeSpecial;
    List<Type> parameters = new ArrayList<>(List.of(Type.getArgumentTypes(target.descriptor())));
    if (isConstructor) {
      code.newInstance(target.owner());
      code.dup();
    } else if (target.kind() != MethodHandleInfo.REF_invokeStatic) {
      parameters.add(0, target.owner());
    }
    for (FieldNode field : node.fields) {
      code.loadThis();
      code.visitFieldInsn(Opcodes.GETFIELD, node.name, field.name, field.desc);
    }
    Type[] declaredTypes = Type.getArgumentTypes(descriptor);
    Type[] actualTypes = Type.getArgumentTypes(target.lambdaType());
    for (int index = 0; index < declaredTypes.length; index++) {
      code.loadArg(index);
      convertValue(code, declaredTypes[index], actualTypes[index]);
      convertValue(code, actualTypes[index], parameters.get(node.fields.size() + index));
    }
    boolean isInterface = isInterface(target.owner(), type.getClassLoader());
    code.visitMethodInsn(
        selectOpcode(target.kind(), isInterface),
        target.owner().getInternalName(),
        target.name(),
        target.descriptor(),
        isInterface);
    Type resultType = Type.getReturnType(descriptor);
    if (resultType.getSort() != Type.VOID) {
      convertValue(
          code,
          isConstructor ? target.owner() : Type.getReturnType(target.descriptor()),
          resultType);
    }
    code.returnValue();
    return method;
  }

  private static int selectOpcode(int kind, boolean isInterface) {
    return switch (kind) {
      case MethodHandleInfo.REF_invokeStatic -> Opcodes.INVOKESTATIC;
      case MethodHandleInfo.REF_newInvokeSpecial -> Opcodes.INVOKESPECIAL;
      // REF_invokeSpecial names a private method, which a nestmate calls virtually.
      default -> isInterface ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
    };
  }

  private static boolean isInterface(Type owner, ClassLoader loader) {
    try {
      return Class.forName(owner.getInternalName().replace('/', '.'), false, loader).isInterface();
    } catch (ClassNotFoundException e) {
      throw new UnencodableValueException("cannot load " + owner.getClassName(), e);
    }
  }

  private static void convertValue(GeneratorAdapter code, Type source, Type target) {
    boolean isSourcePrimitive = source.getSort() < Type.ARRAY;
    boolean isTargetPrimitive = target.getSort() < Type.ARRAY;
    if (source.equals(target)) {
      return;
    } else if (isSourcePrimitive && isTargetPrimitive) {
      code.cast(source, target);
    } else if (isSourcePrimitive) {
      code.valueOf(source);
    } else if (isTargetPrimitive && source.equals(Type.getType(Character.class))) {
      code.unbox(Type.CHAR_TYPE);
      code.cast(Type.CHAR_TYPE, target);
    } else {
      code.unbox(target);
    }
  }
}
