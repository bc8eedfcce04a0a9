# SRV, tag and alias names of withdrawn endpoints gave NXDOMAIN

**Found by** two independent testers, of the core and of the clients (`core5-withdrawn-name-is-nxdomain`, `clients5-withdrawn-srv-gives-nxdomain`).

**How it showed.** With its only instance unhealthy, `web.svc` gave NOERROR, but `_web._tcp.svc`, a port, a tag and an alias gave NXDOMAIN.

**Cause.** Only the plain name of a service consulted the withdrawn section, and an alias has none.

**Fix.** Every name does. A tag or port exists while its service has any withdrawn endpoint, which needs no new leaf. An alias exists while it has [the leaf of a name without a live endpoint](../../name-sections.md#names-without-a-live-endpoint), from state version 5. The cache keeps an absent tag's record while it fetches the withdrawn section, or a full cache would evict each for the other.

**Cost.** An absent tag, port or alias needs a second record, as an absent service does. A tag that no endpoint has gives NOERROR while its service has a withdrawn endpoint.

**Test.** `TestNoNameOfAWithdrawnEndpointIsDenied` in `internal/agent/dnsserver`.
