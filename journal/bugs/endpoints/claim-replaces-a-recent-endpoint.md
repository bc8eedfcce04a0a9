# `septet run` replaced an endpoint that had just been registered

**Found by** reading the claim's check.

**Symptom.** `septet name register` and then `septet run` for the same instance: the command started, replaced the endpoint, and removed it at its end.

**Cause.** The agent took the instance's absence from a lookup, which may be 5 s old.

| Option | Why not |
|---|---|
| A condition in the `Issue` | It is atomic, but needs a field in the log, in `Register` too, which the reconciler may set only until its first commit. |
| Ask all members for their head, and wait for a lookup under that | It dials seven replicas for each claim, also from a host with relays, and waits up to 800 ms for the next sync. |
| **Look up under a nonce that is younger than the claim** | Chosen (`ResolveLatest`). The resolver starts that sync at once, at most 20 times a second. It replaced the poll of the members, and the memory of the agent's own releases. |

**Limit.** A registration that was concurrent with the start of the claim could still be replaced. From state version 5 on, an [exclusive Issue](../../exclusive-claims.md) replaces the lookup.

**Tests.** `RunRefusalsAffectNoOtherInstance`, and `TestResolveLatestSeesEveryEarlierCommitWithoutWaitingForTheRefresh`.
