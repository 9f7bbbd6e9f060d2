# K725: A resolved outcome was not the operation's result

- **Found by** a model, as tester.
- **Symptom.** After a timeout, `getAndUpdate` resolved to `[old new]`, and `ls/atom` with an initial value to `true`.
- **Cause.** Both adapted the result after the call, which the resolution skips.
- **Fix.** `getAndUpdate` maps the result of the exception too. `ls/atom`, `ls/ref` and their asynchronous forms pass an argument with which the call itself returns the handle. They are shipped inside transactions, so they cannot call a new method that older servers would refuse.
- **Cost.** One byte in such a creation.
- **Test.** `resolved-object-operations-return-their-usual-results`.
