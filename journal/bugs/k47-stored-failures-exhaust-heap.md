# Failures stored with tasks exhausted the heap

Found by two models that wrote none of the code, testing limits and public reports. With a full dead-letter channel, 60,000 failing tasks grew from
10 MiB to 355 MiB, and the servers exited.

A consumer that cannot move a value gives it back with its exception, of up to 32 KiB, and no check counted that as growth.

Refusing the nack would leave the value held. Dropping the failure would make the dead letter claim that no exception was thrown, with a wrong count of
attempts. So during a shortage the leader logs only the count, in under 16 bytes, and the dead letter's error says that the exception was not stored.

`ChannelBackPressureTest.failedTaskGrowsByNoExceptionDuringAShortage` failed without the fix. The cost is the exceptions of the values
that are given back during a shortage; `:on-failure` and `:on-error` have seen them.
