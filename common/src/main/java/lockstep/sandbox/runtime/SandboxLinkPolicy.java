package lockstep.sandbox.runtime;

import clojure.lang.Var;
import java.time.Clock;
import java.time.ZoneId;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lockstep.function.LinkPolicy;
import lockstep.function.StoredCode;
import lockstep.function.verifier.VerificationException;
import lockstep.protocol.CallerLocale;
import lockstep.sandbox.guard.Guard;
import lockstep.sandbox.guard.RepeatableTime;
import lockstep.sandbox.guard.RunEnvironment;
import org.jspecify.annotations.Nullable;

/** Resolves the built-in code that a bundle names to the isolated copy of it. */
abstract class SandboxLinkPolicy implements LinkPolicy {
  private final ClojureRuntime clojure;

  SandboxLinkPolicy(ClojureRuntime clojure) {
    this.clojure = clojure;
  }

  @Override
  public Var resolveVar(String name) {
    return clojure.resolveVar(name);
  }

  /** Allows any visible class, since the members that code uses through it are checked. */
  @Override
  public Class<?> resolveClass(String name) {
    try {
      return Class.forName(name, false, SandboxLinkPolicy.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new VerificationException(
          "", "The server lacks the class " + name + ". Refer to it only in the client.");
    }
  }

  @Override
  public Clock createSystemClock(ZoneId zone) {
    return RepeatableTime.createClock(zone);
  }

  @Override
  public @Nullable CallerLocale replaceLocale(@Nullable CallerLocale locale) {
    return RunEnvironment.getCurrent().replaceLocale(locale);
  }

  @Override
  public @Nullable StoredCode replaceStoredCode(@Nullable StoredCode code) {
    return (StoredCode) RunEnvironment.getCurrent().replaceStoredCode(code);
  }

  @Override
  public boolean isInStoredCode() {
    return RunEnvironment.getCurrent().getStoredCode() != null;
  }

  @Override
  public int countLocaleReads() {
    return RunEnvironment.getCurrent().countLocaleReads();
  }

  @Override
  public void countComparatorCall(int delta) {
    RunEnvironment.getCurrent().countComparatorCall(delta);
  }

  @Override
  public Map<Object, Object> findStoredVersions() {
    return RunEnvironment.getCurrent().getStoredVersions();
  }

  @Override
  public long countClockAndRandomReads() {
    return RunEnvironment.getCurrent().countClockAndRandomReads();
  }

  @Override
  public Error refuseCall(String message) {
    return Guard.refuse(message);
  }

  @Override
  public void protectData(Predicate<Object> isShared, Set<Object> accessOrderedMaps) {
    RunEnvironment.getCurrent().addSharedData(isShared, accessOrderedMaps);
  }
}
