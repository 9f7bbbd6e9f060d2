package lockstep.protocol;

/** What a name refers to. Atoms and refs share one namespace; channels have their own. */
public enum ObjectKind {
  ATOM,
  REF,
  CHANNEL
}
