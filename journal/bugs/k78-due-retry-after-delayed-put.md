# A due retry was not delivered after a delayed put

Found by a model that wrote none of the code, testing channels: 19 of 30 retries were undelivered after 10 s.

Starting the delay of a put updated its channel, which marked the retry as due and scheduled the channel for the new put. So the reading never
matched the retry to a taker. From format 3, a reading settles each channel in which starting a delay found a due value. Every other update of a
channel's schedule is followed by a settlement already.

`DuePutTest.deliversRetryThatIsDueWhenTheDelayOfAPutStarts` failed without the fix, which has no measurable cost.
