package lockstep.function;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lockstep.value.Reflection;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Defines the proxy of a Java record or enum class. It has that class's name and components or
 * constants, so both have one encoding. It implements the interfaces of another bundle, and passes
 * each call to an {@link InvocationHandler}.
 */
final class ProxyClassEmitter {
  private static final String HANDLER_FIELD = "$handler";
  private static final String METHODS_FIELD = "$methods";
  private static final Type OBJECT = Type.getType(Object.class);
  private static final Type HANDLER = Type.getType(InvocationHandler.class);
  private static final Type METHOD = Type.getType(java.lang.reflect.Method.class);
  private static final Type METHODS = Type.getType(java.lang.reflect.Method[].class);
  private static final int PRIVATE_STATIC = Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC;

  private static final class ProxyLoader extends ClassLoader {
    ProxyLoader(ClassLoader parent) {
      super(parent);
    }

    Class<?> defineProxy(String name, byte[] classFile) {
      return defineClass(name, classFile, 0, classFile.length);
    }
  }

  private final Class<?> sourceType;
  private final List<Class<?>> interfaces;
  private final Type proxyType;
  private final ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);

  ProxyClassEmitter(Class<?> sourceType, List<Class<?>> interfaces) {
    this.sourceType = sourceType;
    this.interfaces = interfaces;
    this.proxyType = Type.getType(sourceType);
  }

  /** {@code parent} is the loader of the bundle that has the interfaces. */
  Class<?> defineClass(ClassLoader parent, InvocationHandler handler) {
    writer.visit(
        Opcodes.V17,
        Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL | (sourceType.isEnum() ? Opcodes.ACC_ENUM : 0),
        proxyType.getInternalName(),
        null,
        Type.getInternalName(sourceType.getSuperclass()),
        interfaces.stream().map(Type::getInternalName).toArray(String[]::new));
    writer.visitField(PRIVATE_STATIC, HANDLER_FIELD, HANDLER.getDescriptor(), null, null);
    writer.visitField(PRIVATE_STATIC, METHODS_FIELD, METHODS.getDescriptor(), null, null);
    if (sourceType.isEnum()) {
      emitConstants();
    } else {
      emitComponents();
    }
    List<java.lang.reflect.Method> methods = listDelegatedMethods();
    for (int index = 0; index < methods.size(); index++) {
      emitDelegation(Method.getMethod(methods.get(index)), index);
    }
    Class<?> type = new ProxyLoader(parent).defineProxy(sourceType.getName(), writer.toByteArray());
    try {
      Reflection.getField(type, HANDLER_FIELD).set(null, handler);
      Reflection.getField(type, METHODS_FIELD)
          .set(null, methods.toArray(new java.lang.reflect.Method[0]));
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot define the proxy of " + sourceType.getName(), e);
    }
    return type;
  }

  private List<java.lang.reflect.Method> listDelegatedMethods() {
    Set<Method> signatures = new HashSet<>();
    for (java.lang.reflect.Method inherited : sourceType.getSuperclass().getMethods()) {
      if (Modifier.isFinal(inherited.getModifiers()) || inherited.isBridge()) {
        signatures.add(Method.getMethod(inherited));
      }
    }
    List<java.lang.reflect.Method> methods = new ArrayList<>(List.of(Object.class.getMethods()));
    interfaces.forEach(type -> methods.addAll(List.of(type.getMethods())));
    // A default method of the JDK that the class does not override can take the stored functions.
    List<java.lang.reflect.Method> sourceMethods = List.of(sourceType.getMethods());
    methods.removeIf(
        method ->
            Modifier.isStatic(method.getModifiers())
                || (method.isDefault() && sourceMethods.contains(method) && !sourceType.isEnum())
                || !signatures.add(Method.getMethod(method)));
    return methods;
  }

  private void emitComponents() {
    RecordComponent[] components = sourceType.getRecordComponents();
    Type[] types = Arrays.stream(components).map(this::getComponentType).toArray(Type[]::new);
    GeneratorAdapter code =
        startMethod(Opcodes.ACC_PUBLIC, new Method("<init>", Type.VOID_TYPE, types));
    code.loadThis();
    code.invokeConstructor(Type.getType(Record.class), new Method("<init>", "()V"));
    for (int index = 0; index < components.length; index++) {
      String name = components[index].getName();
      String descriptor = types[index].getDescriptor();
      writer.visitRecordComponent(name, descriptor, null);
      writer.visitField(Opcodes.ACC_PRIVATE | Opcodes.ACC_FINAL, name, descriptor, null, null);
      code.loadThis();
      code.loadArg(index);
      code.putField(proxyType, name, types[index]);
    }
    endMethod(code);
  }

  private Type getComponentType(RecordComponent component) {
    Class<?> type = component.getType();
    return ForeignClasses.isForeignClass(type, sourceType) ? OBJECT : Type.getType(type);
  }

  private void emitConstants() {
    Method constructor = new Method("<init>", "(Ljava/lang/String;I)V");
    GeneratorAdapter code = startMethod(Opcodes.ACC_PRIVATE, constructor);
    code.loadThis();
    code.loadArgs();
    code.invokeConstructor(Type.getType(Enum.class), constructor);
    endMethod(code);

    Type arrayType = Type.getType(sourceType.arrayType());
    writer.visitField(PRIVATE_STATIC, "$constants", arrayType.getDescriptor(), null, null);
    Object[] constants = sourceType.getEnumConstants();
    code = startMethod(Opcodes.ACC_STATIC, new Method("<clinit>", "()V"));
    code.push(constants.length);
    code.newArray(proxyType);
    for (int ordinal = 0; ordinal < constants.length; ordinal++) {
      code.dup();
      code.push(ordinal);
      code.newInstance(proxyType);
      code.dup();
      code.push(((Enum<?>) constants[ordinal]).name());
      code.push(ordinal);
      code.invokeConstructor(proxyType, constructor);
      code.arrayStore(proxyType);
    }
    code.putStatic(proxyType, "$constants", arrayType);
    endMethod(code);

    code =
        startMethod(
            Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, new Method("values", arrayType, new Type[0]));
    code.getStatic(proxyType, "$constants", arrayType);
    endMethod(code);
  }

  private void emitDelegation(Method method, int index) {
    GeneratorAdapter code = startMethod(Opcodes.ACC_PUBLIC, method);
    code.getStatic(proxyType, HANDLER_FIELD, HANDLER);
    code.loadThis();
    code.getStatic(proxyType, METHODS_FIELD, METHODS);
    code.push(index);
    code.arrayLoad(METHOD);
    code.loadArgArray();
    code.invokeInterface(
        HANDLER,
        new Method("invoke", OBJECT, new Type[] {OBJECT, METHOD, Type.getType(Object[].class)}));
    code.unbox(method.getReturnType());
    endMethod(code);
  }

  private GeneratorAdapter startMethod(int access, Method method) {
    return new GeneratorAdapter(access, method, null, null, writer);
  }

  private static void endMethod(GeneratorAdapter code) {
    code.returnValue();
    code.endMethod();
  }
}
