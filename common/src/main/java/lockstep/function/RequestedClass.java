package lockstep.function;

/** A root of a call: a class that a server has asked for, because a stored value has it. */
record RequestedClass(String name) {}
