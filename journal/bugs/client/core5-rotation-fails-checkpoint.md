# A key rotation during `log checkpoint` gave "no quorum"

**Found by** an independent tester of the core. Script: `core5-rotation-fails-checkpoint`.

**Symptom.** If an epoch ended between the two calls of `septet log checkpoint`, the command waited for its timeout and called every replica's reply invalid.

**Cause.** `Session.PrepareReply` fetched an unknown epoch only for the reply types that it listed. `CheckpointReply`, `StateChunkReply` and `GrantReply` were missing.

**Fix.** Each reply with a head implements `protocol.HeadReply`, and the session tests for that.

**Cost.** None.

**Tests.** `trust.TestReplyUnderALaterEpochFetchesThatEpoch`. `protocol.TestEveryReplyWithAHeadIsAHeadReply` enumerates the messages.
