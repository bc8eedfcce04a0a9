# An SRV target in the stale zone exceeded 255 bytes

**Found by.** An independent tester of the name service.

**How it showed.** With a domain of 120 characters and labels of 63, dnspython rejected the whole response.

**Cause.** The limit on the domain leaves no room for the label `stale`.

**Fix.** Such a target has its usual name. Its address is in the additional section.

**Options that lost.** Omitting the target would hide an endpoint, and a lower limit on the domain would refuse existing clusters.

**Test.** `TestStaleZoneHasValidTargetsForTheLongestNames`.
