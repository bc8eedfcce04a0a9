# A chaos run reported a revocation that no client had made

**Found by** a chaos run with agents, seed 23, that checked the fixes of Consul's API.

**How it showed.** Ten reads in the last two seconds gave a CRL with a serial number "which no client has revoked". The log had the runner's own revocation of it.

**Cause.** The end of the scenarios cancelled the runner's revocation in flight. It committed, and a cancelled call is not recorded.

**Fix.** The runner finishes and records its running calls before it stops. The checker is unchanged.

**Test.** None: the race needs the end of a run to fall within one call.
