# What a loss does to each operation of the admins

**Problem.** The control record was written for the members, admins, parameters, roots and sharing. Later features added state
that it held only by ID or not at all, and the manual still said that roots keep their latest values. Testers found an RSA
activation and an extra root that a signed loss undid without a word. Enumerating the operations showed more: JWT activations, the
CRL of an extra root, a required key rotation, and `--accept-log-loss`.

**Decision.** Each operation has one of two results. Its effect is in the record, or `state.ListLostChanges` names it, and
`septet request show` prints that list to the admins who sign. `state.TestEveryAdminOperationSurvivesALossOrIsNamedAsLost` runs
each on a dropped branch under state versions 4 and 5, and fails for an operation of the schema that it does not know.

| State | Version 4 | Version 5 | Why |
|---|---|---|---|
| Activation of an RSA root or JWT key | named | survives | It takes 8 bytes. |
| Required rotation, `--accept-log-loss` | named | survives | They take a few bytes. |
| Extra root and its CRL | named | survives if it fits, else named by its hash | Eight take up to 200 KiB, and the key state has 32 KiB. A root never comes without its CRL. |
| Extra root in the chain of an RSA root | named | named | If the RSA root is lost, every workload would trust it. |
| RSA dealing, certification, assignment to JWTs | named | named | Four dealings for 16 members exceed the limit. A certification could be carried like an extra root, and is not yet. |
| Fingerprint of a dealing that the lost entries add | | named | The set has no bound. A kept dealing has its fingerprint from its addition. |
| Ring of forgotten certificates | | emptied if the lost entries finished a replacement of the root | Otherwise the kept ring is right for the kept certificates, and the lost ones are revoked. |
| Revocations, changes of operators and groups | named | [the latest survive](revocations-after-a-loss.md) | They have no bound. |
| New operators, groups and tokens | named | named | Their loss grants nothing. |

Version 4 cannot record more: replicas of 717bba9d must parse the record, and the replay of a lossless recovery compares it with
the state's. The new fields are behind markers, so a record without them has its earlier encoding.

**An RSA root whose successor is lost stays active.** Copying the statuses would leave it retiring, and stop RSA issuance.

**The list is conditional.** The request has the plan and not the kept state, so it says "if the lost entries have them". Only the
addition of an RSA key is certain, since its ID is its index.

**Cost.** The record in each key directory and in each recovery link grows by the extra roots, within the same limit of 32 KiB.
