# A stale lookup combined two heads, and denied a name that exists under both

**Found by.** An independent tester of the fixes to the name service. [An earlier fix](hosts-stale-name-from-lagging-replica.md) caused it.

**How it showed.** During an outage with one lagging replica, the name of an unhealthy instance gave NXDOMAIN.

**Cause.** `LookUpBoth` accepted two stale answers under different heads. The resolver derived "not a member" from its own head, and its
fallback proved "not withdrawn" under an older one.

**Fix.** A pair of answers always has one head, or is refused. While there is a fallback, an absence that the resolver has not cached comes
from the fallback too, so that such a pair can be found.

**Cost.** While there is a fallback, such an absent name needs a replica, and may resolve as it did under that replica's head.

**Test.** `TestStalePairOfAnswersHasOneHead`.
