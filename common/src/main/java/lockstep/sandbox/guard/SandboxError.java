package lockstep.sandbox.guard;

import lockstep.protocol.FailureKind;

/**
 * Aborts a metered run. Shipped code cannot catch a {@link VirtualMachineError}. The stack trace
 * tells through which functions the run reached the cause.
 */
public final class SandboxError extends VirtualMachineError {
  private static final long serialVersionUID = 1;

  private final FailureKind kind;

  SandboxError(FailureKind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public FailureKind getKind() {
    return kind;
  }
}
