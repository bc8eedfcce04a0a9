# A rejected request committed later, with only correct replicas

**Found by** an independent tester of the ordering path.

**How it showed.** A host with `max_instances = 1` registered two instances at once while a backup was paused. One call was rejected as a conflict,
and the host released the other instance. When the backup resumed, the rejected instance resolved, and held the host's only lease.

**Cause.** Both requests passed admission, and execution refused one, which leaves no record. The late backup read the `Watch` before the decision,
found the request executable in its old state, and forwarded it. The leader dropped only copies of logged requests.

**Fix.** `Watch` and `Forward` name the slot that the request's entry replica had executed, and each member remembers in which slot it last saw a request refused,
for at least 32,768 requests. A copy that precedes a refusal is neither pooled nor watched. A request that its author submits again names a later slot, and commits.
- The history is in memory, and a restart or a fetch shortens it. A leader drops a copy that names a slot before its start. A backup whose own history
  covers the copy names its latest slot, so that this leader still gets the request. A second reader found that a restarted leader took such copies.
- A bundle names no slot, so a request that has been refused before travels in a `Forward`.
- Fetched entries show no refusals. A member that fetches stops watching older copies, since it would otherwise complain about a correct leader, and ends the requests whose calls are cancelled.

**Options that lost.**
- Dropping every copy of a refused request. A request file could not be submitted again after its cause was removed.
- The forwarder's own slot. A backup that fetches the entries would forward the copy with a later one.
- Logging refusals. It is the only complete remedy, and lets anybody fill the log.

**What remained.** A faulty replica could keep a request and commit it later. By the code, so could a bundle that an entry replica sent before a refusal, if it arrived
after the leader had fetched the refusing batch and the state had changed. [State version 5 ends both](liar-commits-rejected-request.md).
Refusals at admission have [a fix of their own](ordering-admission-refusal-commits.md).

**Failed attempt.** The first test passed without the fix. It submitted through the simulated client, and only one of its two requests was ever watched.

**Cost.** Eight bytes in two messages between replicas, two map lookups for each forwarded request, and a few megabytes under a flood of refusals.
Under load, a few requests that were on their way to a leader which has just fetched wait for one deadline.

**Tests.** `sim.TestRejectedRequestCommitsOnlyIfItsAuthorSubmitsItAgain` and `sim.TestLeaderThatHasForgottenARefusalDropsALateCopy`.
