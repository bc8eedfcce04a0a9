# A cloned host replaces the original's endpoint (open)

**Found by.** A reviewer of the known issues.

**How it shows.** A clone with the original's host key and instance IDs registers its own address, and the log accepts that.
The agents [detect the conflict](endpoint-conflicts.md) and become unready, and the endpoint alternates between them.

**Cause.** Nothing that the cluster receives distinguishes a clone from the original after a restart with a new address.

**Options.** None was built. The log could refuse a new address while the previous sender is alive. That needs the
[sender ID](bug-names-shared-host-heartbeats.md), and would delay every restart with a new address by the 21 s of a mark.
Deriving the sender from the machine's ID fails because clones often share that too.

**Test.** `TestKnownBugClonedHostReplacesTheEndpointOfTheOriginal` is an expected failure.
