# `recover` advised flags that could not help

**Found by** a review of the recovery's messages, and reproduced on real processes.

**How it showed.**
- After a restore from a mirror that precedes `member replace`, it advised `--abandon r8`. The members then refused, since they had erased their shares.
- With three members unreachable, as after the loss of their key directories, it advised `--abandon r1,r2,r3`, and then refused that for lack of a quorum.
- No message said that only a new genesis remains if there is no later log.

**Cause.** `checkSigningKeys` treated an added member like one that has rotated its key, and `classifyMembers` did not count the remaining members.

**Fix.** Neither advises `--abandon` in these cases. They, and the members' refusal for erased shares, name the condition under which the cluster needs a new genesis.
Exit codes and the accepted recoveries are unchanged.

**Limit.** A machine that has not seen the resharing cannot know of it, and no status reports it. It may first ask for `--abandon` or `--accept-loss`, and the members' refusal follows.

**Tests.** `cli.RecoveryNamesANewGenesisOnlyIfNoFlagCanHelp`, `cli.RecoveryAdvisesAbandoningUnreachableMembersOnlyIfAQuorumRemains`.
