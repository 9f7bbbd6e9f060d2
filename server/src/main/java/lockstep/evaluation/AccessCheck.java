package lockstep.evaluation;

import lockstep.protocol.ObjectName;

/**
 * The checks of permissions that only a running call can ask for. After one has returned false, the
 * run must not use the name, and its outcome is replaced.
 */
public interface AccessCheck {
  /**
   * Returns whether the caller may see the value and the metadata of the available {@code name}.
   */
  boolean checkRead(ObjectName name);

  /**
   * Returns whether code that another principal has stored may use {@code name}. It may read what
   * its {@code author} and the caller both may read, and may change nothing.
   *
   * @param author empty if it is unknown
   */
  boolean checkForeignUse(String author, ObjectName name, boolean isChange);
}
