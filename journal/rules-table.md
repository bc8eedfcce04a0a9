# A table of named rules for each state version

## Problem

A stored log replays under the rules of its own state version, so no old rule can be deleted. After three versions,
`internal/state` tested the version in about 80 places in 25 files, mostly as `t.isVersion1()` and `t.isBeforeVersion3()`.
A reader could not tell which tests belonged to one rule, or what a version had changed, without reading all of them.
The two functions could also say only "from version N on", and version 4 removes rules of version 3.

## Options

| Option | Result |
|---|---|
| A third function, `isBeforeVersion4` | No work now, and the same problem with a third more tests. |
| A copy of the package for each released version | The current code would have no tests of the version. But 7,900 lines would be copied per release, and a batch that raises the version runs under both. |
| A struct of booleans that a function fills in | Each rule is written twice, and one that is declared and never set is silently off. |
| **A struct of booleans with the tags `since` and `until`** | The declaration is the table. A field without a tag stops the program at its start. |

A test of a rule is one load through the transaction's pointer, as the comparison was.

## Two sets of rules in one batch

A transaction has the rules of the seal before it, so a new version takes effect with the next batch. But the
batch that raises the version must leave a state of the new form: the cluster record's encoding, the leaves of large
services, and the CRL's announcement. Those places read the rules of the cluster record (`getRules`). They used to
differ from the others only in reading `Parameters.StateVersion` instead of `seal.StateVersion`, which was easy to
miss. `migrateState` now holds every conversion.

## Check

Recorded histories of each released version derive the digests that the released programs derive (`version_test.go`),
and the golden data directories and mirrors open.

## Who may submit each operation

| Author | Operations | Condition |
|---|---|---|
| Host | Issue, Register, Deregister, Release | its group's grant covers the request, and no other host holds the instance, unless it [can move](../docs/authorization.md#moves) |
| Host | RotateHostKey, RenewEnrolment, OpenIncarnation | for itself; a new key approves |
| Join token | Enroll | the host key approves; the token is unexpired, unrevoked and has a use left; the key that created it still controls the group |
| Operator, or the threshold of admins | SetGroup, DeleteGroup, CreateToken, RevokeToken, RevokeHost, RevokeHostAndTokens | the scope covers every service pattern of the group, before and after, and every lease and valid released certificate of a revoked host |
| Operator, or the threshold of admins | Deregister, Release, RevokeCertificate, RevokeInstance | the scope covers the service |
| Threshold of admins | SetOperator, SetAdmins, SetParameters, ChangeMembership, SetMemberAddress, RefreshShares, RequireRotation | |
| Member | RenewTransport, RotateSigningKey, PublishAuthority, RecordLoss, ReportLostLifetime, ReportLostMemberID, ReportLostRetirement, RestoreSharing | for itself; a new signing key approves, and the admins have signed the recovery of a RecordLoss; if they have changed since, more than f members submit it |
| Member | MarkIncarnationsDown | a quorum of members has signed that the process is [silent](../docs/names.md#dead-hosts) |
| Member or pending member | KeyCeremony, RequestResharing | the ceremony accepts the step; pending members share one quota of resharings |

A request with any other approval is refused. Hosts, operators, admins, members and pending members may read names.

A key has one role, and **cannot be registered again** once it is rotated, removed or revoked, or its enrolment or token has ended.
`septet host join` records its use of a key in `host.key.enrolled`, and generates another for a
new enrolment. It keeps the old one as `host.key.<public key>`, and a running agent or relay adopts the new one.
A new configuration beside another cluster's `host.key` gets its own key file.
A revoked host cannot join under its name with a token that was created before the revocation.
An enrolled host can repeat its join with at most 33 usable tokens. A host may rotate its key 16 times
in a row, and then once per 10 minutes.

A host's processes open incarnations at its `operations_per_minute`, counted apart. A request that withdraws or restores a service's down
endpoints also uses 1 ms of that minute for each name beyond 192. A changed `max_absence` applies within a day.
