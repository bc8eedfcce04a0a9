# A slow refusal sent a request to more than three overloaded replicas

**How it showed.** `client.TestOverloadStopsAtThreeReplicas` counted five requests once, under the race detector on a loaded machine.

**Cause.** A declined copy becomes a required one if the call is overdue elsewhere. That ignored the rule that retries stop while f+1 replicas await their retry time.
With a third of the refusals up to 600 ms late, 59 of 1,000 calls reached four to six replicas, also at cb02a3fa.

**Fix.** No duplicate is sent once f+1 replicas await their retry time or hold a required attempt.

**Test.** `calling.TestSlowRefusalsOfAnOverloadStopAtThreeReplicas`, which failed before.
