# One stale replica failed a call if the host's clock was behind

**Found by** an independent tester of [the fix that searches the log after an expiry](client-resign-committed.md), which had caused it.

**How it showed.** The nearest replica was cut off for longer than `Config.Validity`, and the host's clock was behind by about as much.
With six replicas serving, `Register` returned an unknown outcome after 12 ms.

**Cause.** Only the wall clock decided whether a head was old enough to ask further members, and the stale head looked recent.

**Fix.** The client remembers the log age and the boot time of a head that it has accepted. A later head is old if its age has fallen half a validity
behind the boot clock since. A wrong wall clock now costs one check in a client's life, not one in each quarter of the validity.

**What remains.** A new client has no such sample. It accepts its first head if that is dated within an eighth of the validity of its wall clock, which was a
half. So its first call still has an unknown outcome if its clock is a whole validity behind, and a stale replica's head matches that clock.
The error is true, and the next call succeeds. `client.TestKnownBugStaleReplicaFailsANewClientWhoseClockIsBehind` shows it.

**Failed attempts at that.**
- Treating every first head as old, so that f+1 members confirm it, made that call commit. But a host that reaches only the two replicas of its site
  then waits for two timeouts of 2 s and a later batch before its first request. The first request of every process also waits for three dials in a row, which a loaded replica cannot decline.
- On paper, a limit of 500 ms for that confirmation: two silent members would use it up, against a [bound](../../latency-bound.md) of 158 ms.
- On paper, signing again if the log's age is further past the expiry than the call has lasted: a step of the clocks would make that commit twice.
- Polling all members at once before the first request, as `Execute` does, also made that call commit. A new client then dialled 7 times, not 3, and a loaded replica
  can decline none of those dials. Such dials [have overloaded the replicas before](../../release-comparison.md), so a restart of the fleet would risk more than this true error costs. That was not measured.
- On paper, members could say for how long, by their monotonic clocks, the request has been expired. A client whose virtual machine was paused after the commit would then commit twice.
- On paper, signing again with the same sequence number and an expiry within `MaxValidity` of the first head. That needs no clock, but covers only operations on an instance, and a lag below one hour.
  If the second outcome is unknown too, the error's one `Request` no longer finds the original entry.
- Polling only the request's f+1 replicas, at once, with dials that they may decline and for at most 250 ms, made that call commit with no further dial.
  On a mock cluster whose remote replies take 20 ms, every new client's first call then took 26 ms instead of 5. One silent replica would add the
  whole 250 ms for hosts with correct clocks, beyond the bound, and declined dials would leave the bug. It was undone.
- On paper, sending a `GetChain` ahead of the request on each connection, and signing again if one of those heads is past the expiry. It adds no
  round trip, but another connection may have carried the request earlier, so a client that was paused between the two would commit twice.
- On paper, a replica or relay adds its own wall time to its head. That costs no round trip and exposes a correct replica that is cut off, but not a liar.
  The reply is also the public `ChainPage`, so it would need a second form.
- On paper, a proof of the host's last request shows that nothing has committed since the stale head. It fails whenever another process of that host has committed meanwhile.

**Test.** `client.TestStaleReplicaDoesNotFailAClientWhoseClockIsBehind`.
