# A dropping buffer dropped due puts while takers waited

Found by a model that wrote none of the code, testing channels: 100 idle handlers got 2 of 20 delayed puts.

A reading appended all due puts before it matched any. From format 3, a dropping or sliding channel is settled after each one.
`DuePutTest.dropsNoDuePutWhileATakerWaits` failed without the fix. The cost is one settlement for each due put on such a channel.
