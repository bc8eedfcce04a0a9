# Labels counted as cached endpoints

**Found by** a review of the resolver's limits.

**How it showed.** Three services of 1,600 instances with 8 KiB of labels evicted each other, although a resolver promises room for 50,000 endpoints.

**Cause.** Labels are leaves of 254 bytes, and each counted as an endpoint.

**Fix.** They have a budget of their own, 200,000 leaves. That costs up to 140 MB on an agent whose Consul clients read so many.

**Test.** `TestLabelsDoNotCountAsCachedEndpoints`.
