# A liar with a host's address held its renewals

**Found by.** The second reader of the [dial grants](../../dial-grants.md). It has no script.

**How it showed.** In the simulator, relays that withheld certificates and probed from the host's address let a certificate expire. The bound was 16 minutes, and the test's limit had gone from 125 to 660 s.

**Cause.** A replica reserved one grant for each source address.

**Fix.** It also [reserves one for each enrolled key](../../fallback-design.md), and has a bucket for certificates that are about to expire.

**Cost.** A replica derives and keeps 32 bytes for each host that needs the reserve.

**Tests.** `sim.TestLiarWithTheHostsAddressHoldsNoRenewal` and `node.TestNoNumberOfAddressesDeniesAHostKeyItsGrant`. `sim.TestRenewalReachesTheReplicasWhileRelaysServeOtherRequests` has 125 s again. Its case "all grants are taken" had seven replicas that declined for ever, which only a host that ignores them can pass. It now has an attacker that really takes the grants.
