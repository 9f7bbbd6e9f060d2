# Workers that drained a backlog exhausted the heap

**Found by** a model that wrote none of the code, testing limits.

**Symptom.** During a shortage, transactions that acknowledged a small task and created a 450-byte atom grew the state to 4.4
times its limit.

**Cause.** Each acknowledgement allowed 448 bytes more than it freed, and nothing bounded the sum.

**Fix.** A shortage is critical from 125% of the limit, and then a transaction may add only what it frees by the estimate
of the heap. Without any allowance, most workers could not drain a backlog at all.

**Test.** `ChannelBackPressureTest.criticalShortageEndsTheAllowanceOfAcknowledgements`, which failed without the fix.

**Cost.** Such workers are refused at that ceiling.

A ceiling of 112.5% was tried first. It held too, but let the workers finish only 13,000 of 790,000 tasks.
