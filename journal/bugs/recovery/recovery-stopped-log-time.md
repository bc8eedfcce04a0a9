# A leader stopped the log's time after a recovery

**Found by** a review of the recovery's limits (K12), and then shown in a unit test of one backup.

**Symptom.** A leader gave 60 batches in an hour the same date, and the backup accepted all. The first rotation was thought to end
that within seconds. But a recovery without learners causes no rotation, and the scheduled one is due by log age, which stood still.

**Cause.** A batch that is [proposed again](../../recovery-without-silent-loss.md#past-times-in-the-recovered-epoch) keeps its date, so backups accepted any
past date for the whole recovered epoch.

**Fix.** A backup accepts an old date for a batch that it has not executed only for one minute after a leader's first proposal.

| Option that lost | Reason |
|---|---|
| Accept only dates before the recovery | The leader repeats one of those. |
| Accept at most 256 slots | At the pace of heartbeats they last over an hour, and a log may hold more. |
| Start the minute when the recovery is accepted | An absent survivor can delay the first view for longer. |
| One minute for the whole recovery, as in the first version | An outage during that minute would halt the cluster, since the holders prepare no other batch. |

No rule can close the minute, since a backup cannot tell an old batch that it has never seen from a new one.

**Cost.** If proposing the batches again takes longer, the leader is replaced once a minute.

**Test.** `ordering.LeaderCannotStopLogTimeDuringARecovery`.
