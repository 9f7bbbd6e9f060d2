# A value that could not be decoded ended an `alts!` loop

Found by a model that wrote none of the code, testing clients.
`alts!` threw, so `merge` never delivered the next value.

**Cause.** The clause was committed before the value was decoded.

**Fix.** The clause decodes first. After a failure it reports the error, gives the value back with a delay and polls again, as a plain take does.

**Test.** `JavaChannelTest.altsSkipsAnUndecodableValue`. Seen to fail without the fix.

**Cost.** The lock of the `alts!` is held while decoding.
