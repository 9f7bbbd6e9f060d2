# K722: A static initializer was skipped

- **Found by** a model, as tester.
- **Symptom.** A lambda called a static method of a class that the process had not used. The table that its initializer fills was empty on the server, and a wrong value committed.
- **Cause.** A bundle has no initializers, and the capture initialized only the classes whose static fields it read.
- **Fix.** The capture initializes the owner of each reached static method and constructor. If that changes what it has already captured, it builds the bundle again.
- **Cost.** An initializer runs in the client even if its class is only in a branch that never runs. If it throws, the call is refused.
- **Tests.** `JavaLambdaTest.runsTheInitializerOfACalledClassBeforeCapturingStaticFields` and `refusesAClassWhoseInitializerThrows`.
