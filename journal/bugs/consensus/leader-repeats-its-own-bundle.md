# A liar made the leader propose its own bundles twice

**Found by** an independent tester of the view change. 4057c20e introduced it, and no release has it.

**Symptom.** A liar forwarded the requests of each bundle of the leader's to that leader, and withheld its acknowledgement. In the simulator, with sites 70 ms apart, the leader then repeated 5,818 of its 8,715 bundled requests.
No sender paid for them, and the members count them against the leader's allowance of waste.

**Cause.** The leader did not look for the requests of its own bundle in the log, since it had done so at their admission. But the bundle waits over a round trip for acknowledgements, and the liar's copies executed meanwhile.

**Fix.** The leader looks for them. The skip for a peer's bundle [was then undone too](../../signed-groups.md#skipping-the-lookup-of-bundled-requests-which-was-undone).

**Cost.** The lookups for a seventh of a burst's requests.

**Test.** `sim.TestLeaderRepeatsNoRequestOfItsOwnBundleThatALiarHasForwarded`.
