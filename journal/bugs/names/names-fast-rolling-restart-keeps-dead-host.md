# The documented rolling restart kept a dead host in DNS for a minute

**Found by.** An independent tester of [the earlier fix](names-restarts-keep-dead-host.md).

**How it showed.** With each member restarted as soon as `safe-to-stop` allowed it, a dead host's endpoint left DNS after 58 to 60 s.

**Cause.** A restarted member adopts the deadlines of five others after 2 s, and `safe-to-stop` counted it before that. With three such
members none could adopt any.

**Fix.** A member's status says whether it lacks the deadline of a host, and `safe-to-stop` does not count it until it has all.

**Failed attempt.** Ending that wait 10 s after the start would not cover a large fleet, whose keys take 20 s to derive.

**Cost.** With monitored hosts, a rolling restart takes about 3 s more for each member, and half a second more for each 1,000 hosts.
If a host has died, `safe-to-stop` waits for up to 24 s after an outage.

**Test.** `TestRollingRestartWithoutPausesDelaysNoWithdrawal` in the simulator.
