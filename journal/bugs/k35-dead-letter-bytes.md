# A dead letter was encoded from the handler's object

Found by a model that wrote none of the code, testing channels and scenarios from public bug reports.
A dead letter had the changes that its handler had made to a Java collection. A value that could not be decoded or shipped never moved, and blocked its ordering key.

**Cause.** The move was a shipped function that captured the decoded value. A decoding error was retried without counting attempts.

**Fix.** `Procedure.MOVE_DELIVERY` puts the stored bytes and acknowledges, with no code. A channel of another client gets the bytes by a put, and a local channel or a handler gets a newly decoded copy.
A decoding error is a failed attempt. In Java, setting a dead-letter target now limits unlimited attempts to 5, as the manual says.

**Test.** `attempt_test.clj`: `dead-letter-lacks-the-changes-of-its-handler` and `value-that-cannot-be-shipped-becomes-a-dead-letter`; `JavaChannelTest.undecodableValueBecomesADeadLetterAfterFiveAttempts`. Seen to fail without the fix.

**Cost.** With `:max-attempts` and no `:dead-letter`, a value that cannot be decoded is now discarded like any other failing one.
