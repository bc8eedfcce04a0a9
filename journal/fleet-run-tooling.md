# Running one scenario on 1,000 machines

**Problem.** The machines share no channel, a command can take 30 s to reach them all, and each can
return about 50 KB. The load has to come from real hosts with real agents, and share their one core.

**Choices.**

- *No coordinator.* The plan is a function of the counts, and each phase starts by the clock. The
  scenario is two runs of one schedule, because the clocks jump by 7 hours between them.
- *Hosts renew their own instances.* Sharding the storm would have put an admin key on every host and
  enrolled a second fleet. The price is a second connection per host.
- *Exact request times, coarse lookup histograms.* A host makes only about 200 requests, so it records each,
  and the longest stall is that of the fleet. The storm's merge can give only that of one shard, which
  means little when a shard sends a request every 4 s.
- *Name changes are observed through the agent's DNS.* A second resolver per host would have doubled the
  sync load that the run is to measure.
- *Replica renewals in the burst.* Changing the lifetime parameter cannot make a 6 h certificate due, since
  a replica uses the smaller of the parameter and its certificate's lifetime. So the replicas start
  with a short lifetime, which is raised before the fleet joins.

**What the rehearsal corrected** (7 replicas and 3 hosts on loopback, on an overloaded machine).

- A lifetime of 434 s was computed to put the first renewal 1 s into the burst. It came 0.2 s before.
  The scenario uses 440 s.
- The first replica was assumed to lead after a restart of all seven. Stopping them some 20 ms apart had
  already caused two view changes, so the replica that was killed as the leader was a follower. The
  leader has to be looked up.
- The plan was to kill a lying leader at peak, which keeps the faults at two. Both liars were deposed
  within a second of their first lie. So one liar turns honest, and then the current leader is killed.
- 161 instances, each with five synced files, were expected to make the agent slow or large. It delivered
  them all 1.2 s after its start, and within 3.0 s when it was pinned to one core with the load and the
  replicas were starting too. Its peak was 36 MB. The agent was left as it is.
