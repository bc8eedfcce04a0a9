# A program that has met the sender limit keeps a dead agent's endpoints in DNS

**Found by.** A reader of [the fallback at the sender limit](standby-crash-loop-exhausts-senders.md). In 17dd522 every program with heartbeats does so.

**How it showed.** On a mock cluster, a fallback was sent and cancelled, and the next registration got a sender ID. The heartbeats still counted for the host.

**Cause.** The fallback may have committed, and the client does not record which of its endpoints follow the host's mark.

**Fix.** [Incarnations](../../incarnations.md) have no fallback: a process beyond the limit is refused until another ends. Two smaller fixes lost on paper:

- Starting the heartbeats only with a receipt. A fallback that committed without one would then leave DNS while its program runs.
- Ending them once each such instance has registered with the ID. The host stays that endpoint's standby, and `Submit`, the repetitions after a
  recovery and state version 2 would all have to update that record. An error in it removes a live endpoint.

**Test.** `TestHostAtTheLimitOfProcessesIsRefusedUntilOneIsMarked` in `internal/state`.
