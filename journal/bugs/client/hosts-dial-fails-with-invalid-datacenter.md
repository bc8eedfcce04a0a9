# Dial failed once a service had 49 endpoints

**Found by.** An independent tester of the agent and the Go client.

**How it showed.** With `Config.Datacenter` set to `US_East`, `Dial` worked with 48 endpoints and failed with "invalid name" with 49.

**Cause.** Only the lookup of a large service puts the datacenter in a query, which must be a DNS label.

**Fix.** Such a datacenter has no endpoints, so `Dial` uses the subset from all datacenters.

**Options that lost.** Refusing the value in `New` would stop programs that work today.

**Test.** `TestDialOfALargeServiceIgnoresADatacenterThatIsNotALabel`.
