package lockstep.function;

import clojure.lang.RT;
import clojure.lang.Symbol;
import clojure.lang.Var;
import lockstep.function.verifier.BundleVerifier;
import lockstep.value.TestHandles;

/** Links calls as a server does, where the application's classes are invisible, with no limits. */
public final class TestServer implements LinkPolicy {
  public static final TestServer INSTANCE = new TestServer();
  public static final CallEncoder ENCODER = new CallEncoder(new BundleVerifier());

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
    ClassLoader loader = new ClientCodeResolver.BundleLoader(bundle, BUILT_IN_LOADER);
    return LinkedBundle.link(encodedBundle, loader, this, TestHandles.INSTANCE);
  }
}
