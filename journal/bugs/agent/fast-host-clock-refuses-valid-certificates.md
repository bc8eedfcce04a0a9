# A host whose clock was ahead refused its own valid certificates

**Found by** the chaos scenario `wrong-host-clocks`, which then omitted the calls that failed.

**How it showed.** From a lead of 40% of a lifetime, the Workload API, `septet run` and the Go client took each new certificate for expired.

**Cause.** They compared it with the wall clock.

**Fix.** A certificate's seal is dated after the start of its request, to within its backdating. So each issuance proves a least lead of the wall
clock, and `renewal.Set.EstimateTime` subtracts a lead of over a minute. The estimate advances with the faster of the wall clock and the boot clock.
A step of the wall clock looks like the pause of a virtual machine, so it counts as elapsed time, and makes a certificate that it ends due at once.
The time of the latest fresh head lost, on paper: it is only a lower bound, so expired certificates would be served while nothing commits.

**Cost.** If all replicas' clocks are behind, hosts with correct clocks serve certificates that their peers reject.
After a forward step, calls fail until the next scan and renewal, about 5 s. TLS libraries on that host still reject its peers.

**Tests.** `renewal.TestCertificateIsUsableUntilItExpiresByTheClockOfTheCluster`, `workloadapi.TestCertificateExpiresByTheClockOfTheCluster`.
The scenario records those calls again.

**Two more faults** showed in its first run, both in the JWT cache. A token whose receipt was dated after the replicas' clocks had been set back was
served for hours; its time is now capped at its lifetime. A token that expired during the short wait for its successor failed the call; the caller
now waits for the request. The tests are in `internal/agent/jwt/cache_test.go`.
