# Three kinds of valid program failed

**Found** by a model that wrote none of the code, testing clients and function shipping.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `assoc` of a nil key on a stored record threw | `List.of().contains(null)` throws | A check for nil | `records-are-immutable-java-maps` |
| `java App.java` committed, then threw `ClassCastException` | Classes were searched only in the first context class loader | The loaders of the code that connects are searched too | `JavaVersionsTest.programThatRunsFromItsSourceFileGetsItsOwnRecords` |
| After a reload, a multimethod was refused for good | Its table, like a protocol's and a hierarchy, keeps the earlier class, and a bundle has one class per name | A superseded entry is omitted, and any other such class becomes a sentinel | `tables-may-hold-the-classes-of-earlier-loads` |

Each test failed without its fix. **Cost:** none.
