# Dial tried no remote endpoint of a large service

**Found by** an independent tester of the client.

**How it showed.** With 16 local endpoints that refused connections and 33 remote ones that accepted them, every `Dial` failed.

**Cause.** `Client.lookUpNearby` used the selection for DNS, which has only local endpoints if there are 16 or more.

**Fix.** It appends the remote endpoints of `Lookup`'s subset, which it already has. The gRPC resolver uses that subset and was not affected.

**Options that lost.** `LookupAll` would find a remote endpoint even if the subset of about 32 has none, but every client of a failed
datacenter would then sync the whole service.

**Cost.** None.

**Test.** `TestDialOfALargeServiceTriesRemoteEndpointsAfterLocalOnes` in `client`.
