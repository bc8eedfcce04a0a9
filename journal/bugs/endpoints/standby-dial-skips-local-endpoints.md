# Dial of a large service tried only four local endpoints

**Found by** an independent tester of [the fix that added remote endpoints](../client/client-dial-skips-remote-endpoints.md).

**How it showed.** With 7 of 16 local endpoints refusing connections and 33 unreachable remote ones, 2% of dials failed. None did before that fix.

**Cause.** `dialService` keeps the first four and the last four endpoints, so the appended remote ones replaced four local attempts.

**Fix.** `lookUpNearby` returns the remote endpoints separately. `dialService` tries up to four of them after its eight attempts.

**Options that lost.** Eight local attempts for every service would delay a small service's failover from an unresponsive datacenter from 8 s to 16 s.

**Cost.** Up to 12 attempts. If the local endpoints of a large service drop packets, the first remote attempt starts after 16 s.

**Test.** `TestDialOfALargeServiceTriesRemoteEndpointsAfterLocalOnes` in `client`.
