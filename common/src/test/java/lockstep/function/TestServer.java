package lockstep.function;

import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.util.HashMap;
import java.util.Map;
import lockstep.function.verifier.BundleVerifier;
import lockstep.sandbox.SandboxedComparator;
import lockstep.value.TestHandles;

/** Links calls as a server does, where the application's classes are invisible, with no limits. */
public final class TestServer implements LinkPolicy {
  public static final TestServer INSTANCE = new TestServer();
  public static final CallEncoder ENCODER =
      new CallEncoder(new BundleVerifier(), SandboxedComparator::new);

  private static final ClassLoader BUILT_IN_LOADER =
      new ClassLoader(TestServer.class.getClassLoader()) {
        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
          Class<?> type = super.loadClass(name, resolve);
          if (!BuiltIns.isBuiltInClass(type)) {
            throw new ClassNotFoundException(name);
          }
          return type;
        }
      };

  private TestServer() {}

  public static LinkedBundle linkCall(CapturedCall call) {
    return linkBundle(call.bundle());
  }

  static LinkedBundle linkBundle(byte[] bundle) {
    return bundle == null
        ? LinkedBundle.createEmpty(INSTANCE, TestHandles.INSTANCE)
        : INSTANCE.loadBundle(bundle);
  }

  @Override
  public Var resolveVar(String name) {
    new BundleVerifier().verifyVar(name);
    return (Var) RT.var("clojure.core", "requiring-resolve").invoke(Symbol.intern(name));
  }

  @Override
  public Class<?> resolveClass(String name) {
    return RT.classForName(name, false, BUILT_IN_LOADER);
  }

  @Override
  public LinkedBundle loadBundle(byte[] encodedBundle) {
    Bundle bundle = Bundle.CODEC.decode(encodedBundle);
    ClassLoader loader = new BundleLoader(bundle, BUILT_IN_LOADER);
    return LinkedBundle.link(encodedBundle, loader, this, TestHandles.INSTANCE);
  }

  /** Defines a bundle's classes itself, even if the application has classes of the same names. */
  private static final class BundleLoader extends ClassLoader {
    private final Map<String, byte[]> classFiles = new HashMap<>();

    BundleLoader(Bundle bundle, ClassLoader parent) {
      super(parent);
      bundle.classes().forEach(shipped -> classFiles.put(shipped.name(), shipped.bytes()));
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      byte[] classFile = classFiles.get(name);
      if (classFile == null) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : defineClass(name, classFile, 0, classFile.length);
    }
  }
}
