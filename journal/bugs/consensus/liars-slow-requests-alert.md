# One lying replica raised the cluster-wide alert for slow requests

**Found by** an independent tester of lying replicas.

**How it showed.** `SeptetSlowRequests` fired on the histograms of seven healthy replicas once one of them reported ten slow requests a minute.

**Cause.** The rule summed the buckets of all replicas before it took the 99th percentile. By the same sum, false fast requests hid the alert.

**Fix.** The rule takes the percentile for each replica, and fires if three exceed 2 s. Two liars are too few to raise it, and cannot
lower the figures of the others.

**The option that lost.** The median of the percentiles, as in the other rules: an idle replica gives NaN, and two liars would hide three slow replicas.

**Cost.** Slow requests at only one or two replicas raise no alert.

**Test.** `deploy/prometheus/alerts_test.yml`: "two liars report slow requests" and "an overloaded cluster" both fail with the old rule.
