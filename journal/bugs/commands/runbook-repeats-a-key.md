# The lost-datacenter runbook made a configuration invalid

**Found by** an independent tester of the operator's tools, with `tools5-stale-runbook-repeats-key`.

**Symptom.** With two `[agent]` tables, which other pages tell users to append, DNS stayed down after the runbook's first step, and the agent could not have restarted.

**Cause.** Its `sed` added `serve_stale_until` after every `[agent]` line.

**Fix.** It edits only the first. Appending a table instead would leave an empty one after each outage, and their number is bounded.

**Test.** `datacenter.SevenReplicasLoseASiteAndGrowToNine` runs the runbook on such a file.
