# A rejected instance that moves to the front blocks a caller's SVIDs after a restart in an outage

**Found by** an independent tester of the agent.

**How it showed.** The caller got only `Unavailable` for 25 s, although its default SVID was valid and stored. befbca9 serves that SVID.
17dd522 blocks it too. SIGKILL within a second of a reload of the new order has the same effect.

**Cause.** Since cfb005f1, `recordInstances` stores a rejected instance only if it precedes a usable one in the running order.

**Now specified.** [The first instance is always the default](../../agent-refusals.md), so this caller gets no SVID until the order is restored
(`TestDefaultSVIDFollowsOnlyTheOrderOfTheConfiguration`).

**Considered, not built.** Storing a rejected instance whatever the order would also list later instances while the certificates of a rejected host expire one after another.
Entries stay until a certificate is issued, so after a new join a caller could get an incomplete set of SVIDs, or
[another default](skipped-rejoin-changes-default.md).
