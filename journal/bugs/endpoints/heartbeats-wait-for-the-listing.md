# A starting process sends no heartbeat until it has its listing

**Found by.** [A cold restart of 20,000 hosts](../../large-fleet.md), after which 537 live hosts had been marked down. It did not recur on an idle machine.

**Diagnosis.** A patched generator logged each opening, receipt and round, and a patched replica each mark. With 20,000 hosts on a machine at a load average of 450, the first issuance had 1,253 marks:

| State of the host at its mark | Count |
|---|---|
| No receipt of its `OpenIncarnation` | 9 |
| The receipt, and no listing | 1,045 |
| The listing, and no finished round | 142 |
| Rounds, none of them delivered: [acknowledgements came after 2 s](../../heartbeat-paths.md) | 57 |
| A delivered heartbeat | 0 |

**Cause.** A row named its incarnation by index and ID. The process learned those from a listing after the receipt of its opening, while the members counted 21 s from the commit.
A relay had 32 reads in flight, about 450 a second, and each host needs two listings: 15 s for 3,333 hosts of a relay, before any other load. A host whose listing came just before
the deadline got its certificates and was then marked. In the same way the predecessor was marked while its successor waited for the first listing. Relays that withhold one reply could cause both.

**Fix.** A row names the process by a hash of the host key, the label and the nonce, which it knows at its start. Heartbeats begin before the opening is sent, and need no reply.
A restarted process omits the nonce until it has adopted, so it is heard from its start. The nonce is needed afterwards, or the original of a clone would keep a dead copy live.
Members count rows without a nonce for 2 minutes, or a crash loop would keep endpoints that no process maintains. Since a round may now precede its incarnation, one that every member has answered gets no prompt retry.

| Option, on paper | Why it lost |
|---|---|
| Start at the receipt, with the predecessor's index | It covers neither a late receipt, nor a first incarnation, nor the wait for the first listing. |
| Store the index and the ID | A file lacks the next ID, and a controller has no file. |
| A longer first timeout, or none while the number of heard hosts grows | No constant bounds a queue, and a process that dies at its start would stay. |
| A 4-byte hash in the 16-byte row | A host can grind 1,024 labels with one hash, and each row then costs as many MACs. With 12 bytes a plain map suffices. |

**Cost.** A row has 24 bytes in place of 16, and a member looks it up in a map. A column holds 5,400 rows in place of 8,000.

**A third cause.** The next starved run, of 6,000 hosts, still marked 49, which had started last. They were not traced, but a unit test shows one way. A process that knows the members' clocks is heard even if its rows take many seconds, but it
learned a clock only from an answer within the round, which leaves a datagram 0.8 s. After a failed round, one datagram to each member now awaits its answer for 10.5 s (`TestHostLearnsTheClocksOfOverloadedMembers`).
Counting undated rows instead would let liars replay those of a dead host to a member that has just started. Where UDP is blocked, a forwarder's 700 ms remain the limit.

**A fourth, found by reading.** A member whose scan of the state waited 17 s behind other bulk jobs lacked a host's rotated key, and voted against it. A tracker that is 10.5 s behind now
counts as an outage of that member (`TestMemberWhoseTrackerIsBehindSuspectsNoProcess`). Rows that wait at a member need no such rule: they count from their dates, so a member that is behind hears too few hosts and abstains.

That rule first let slow bulk jobs keep dead hosts: with 1 s for each job in the simulator, no mark came in two minutes, against 18 s without the rule. The scan, and the keys of up to 128 new hosts,
are now urgent work (`TestSlowBulkJobsDelayNoMark`). More new hosts in each round still wait behind bulk jobs.

**Wrong guess.** Votes of members that lag or shed load. Every marked incarnation was silent at its voters, and correctly so.

**Afterwards.** The original phases marked no live host at `SCALE=20`, at a load average of 60 to 140. At `SCALE=5` and a load average of up to 190 they marked none before my time limit ended the run in its cold restart.

**Tests.** `TestRestartedAgentIsNotMarkedWhileItAwaitsAReply` and `TestNewProgramIsNotMarkedAfterALateListing` in `internal/testing/sim` failed before. Two more in `slowstart_test.go` bound the fix.
