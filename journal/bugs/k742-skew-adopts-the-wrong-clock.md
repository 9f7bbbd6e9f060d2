# A server that was seconds ahead took the time of a wrong clock

**Found by** a model, as a tester of real processes.

**Symptom.** With one clock two days behind and another 3 s ahead, 16 of 60 new values were deleted at once.

**Cause.** `ClusterClock` replaced a contradicted clock by the sample below the median, also when the clock was above all samples.

**Fix.** The replacement is then at least the lower bound of the median.

**Cost.** None.

**Test.** `ClusterClockTest.clockThatIsSlightlyAheadTakesTheMedianAndNotAWrongClock` failed without the fix.
