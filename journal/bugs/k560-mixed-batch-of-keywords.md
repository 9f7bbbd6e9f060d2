# A transaction finished only part of a batch of equal keywords

**Replaced.** A delivery is now [identified by an object](../delivery-identity.md), and never guessed from its value.

**Found by** a model that wrote none of the code, reviewing the fix of the repeated `held?`.

**Symptom.** A caller takes one `:tick`, collects nine more with `(a/into [first] (a/take 9 channel))`, and for each calls `ack!` if `held?` is true, in one transaction.
It finished 1, and 9 stayed held. The release f9c4bf4 finishes all 10.

**Cause.** For a checked value, the client stopped claiming once it had the caller's own deliveries. A batch makes the same calls as a repeated check of one task.

**Fix.** The two differ in what the body captures. The client now claims up to one delivery for each occurrence of the object within a collection or an array of the payload.
Counting all occurrences included a captured map and a flag of the call itself (`value-outside-a-sequence-is-no-batch` failed).

**Rejected, not built.** Claiming every reported acknowledgement again lets a repeated check finish another taker's delivery.

**Cost.** The client lists the objects of a transaction's payload while it encodes them. That was not measured.

**Test.** `batch-that-the-caller-took-in-part-is-finished` failed without the fix.

**Open.** The count is too low for a batch that is in the bundle, as a Var's is, or of which the body has only the size. It is too high if a captured sequence has the keyword
for another purpose too, and a repeated check then finishes another taker's delivery, as in f9c4bf4. `OpenDeliveryIssuesTest` has a test of each that is expected to fail:
`batchOfKeywordsInAVarIsFinished` and `repeatedCheckOfAKeywordThatIsCapturedTwiceIgnoresAnotherTaker`.
