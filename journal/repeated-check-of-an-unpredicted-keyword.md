# Repeated `held?` and `ack!` of an unpredicted keyword (open)

Found by the models that fixed the check after an acknowledgement. It needs a keyword that `ls/dosync` cannot predict, such as a parameter of a function that the body calls.
A loop that acknowledges it while `held?` is true exceeds a sandbox limit, with no effect. A bounded repetition can acknowledge the equal delivery of another taker of the same client.

**Cause.** The first run has no delivery and answers true to every check, to find the values that the body uses. The client then claims one delivery for each reported acknowledgement.

**Options, argued and not built.**

- Answering false after an unmatched acknowledgement finds one delivery for each submission. A batch of equal keywords, which takes two submissions now, would exceed the limit of eight.
- Claiming a checked acknowledgement by the rule for checks would silently skip part of a batch: a `go` block identifies only its latest 16 deliveries, and none that it was passed.

A fix could give the run all of the caller's equal deliveries after the first report. That needs a complete record of each block's deliveries.

**Tests, expected to fail.** `OpenDeliveryIssuesTest`: `transactionCanAcknowledgeAKeywordWhileItIsHeld` and `repeatedCheckOfAKeywordIgnoresAnotherTaker`.
