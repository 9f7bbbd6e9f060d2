package lockstep.function;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import clojure.lang.Namespace;
import clojure.lang.Symbol;
import clojure.lang.Var;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplicationClassesTest {
  private static final Symbol NAMESPACE_NAME = Symbol.intern("listed.records");

  private final Var unrelatedVar = Var.create();

  private static Object evaluate(String source) {
    return Clojure.var("clojure.core", "load-string")
        .invoke("(in-ns 'listed.records) (clojure.core/refer-clojure) " + source);
  }

  private List<Class<?>> listAfterDefinition() {
    unrelatedVar.bindRoot(1);
    return ApplicationClasses.listRecordClasses();
  }

  @AfterEach
  void removeNamespace() {
    Namespace.remove(NAMESPACE_NAME);
    assertThat(ApplicationClasses.listRecordClasses())
        .noneMatch(type -> type.getPackageName().equals(NAMESPACE_NAME.getName()));
  }

  /** A thread reads {@code Var.rev} before a scan, and writes its increment after a defrecord. */
  @Test
  void lostIncrementHidesNoRecord() {
    evaluate("");
    int staleRevision = Var.rev;
    listAfterDefinition();
    Class<?> record = (Class<?>) evaluate("(defrecord Parcel [id])");
    Var.rev = staleRevision + 1;
    assertThat(ApplicationClasses.listRecordClasses()).contains(record);
  }

  @Test
  void recordWhoseClassWasUnmappedIsListed() {
    Class<?> record = (Class<?>) evaluate("(defrecord Parcel [id])");
    Namespace namespace = Namespace.find(NAMESPACE_NAME);
    namespace.unmap(Symbol.intern("Parcel"));
    assertThat(listAfterDefinition()).contains(record);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Parcel", "map->Parcel", "Parcel ->Parcel map->Parcel"})
  void unmappingAndImportingChangeNothing(String names) {
    Class<?> record = (Class<?>) evaluate("(defrecord Parcel [id])");
    List<Class<?>> records = ApplicationClasses.listRecordClasses();
    Namespace namespace = Namespace.find(NAMESPACE_NAME);
    for (String name : names.split(" ", -1)) {
      namespace.unmap(Symbol.intern(name));
    }
    assertThat(listAfterDefinition()).isSameAs(records);
    namespace.importClass(record);
    assertThat(ApplicationClasses.listRecordClasses()).isSameAs(records).contains(record);
  }

  @Test
  void redefinitionReplacesTheClass() {
    Class<?> first = (Class<?>) evaluate("(defrecord Parcel [id])");
    assertThat(ApplicationClasses.listRecordClasses()).contains(first);
    Class<?> second = (Class<?>) evaluate("(defrecord Parcel [id weight])");
    assertThat(ApplicationClasses.listRecordClasses()).contains(second).doesNotContain(first);
  }
}
