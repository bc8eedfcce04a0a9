# Raising the state version retires the active root

Found by an independent tester of the repeated retirement, which introduced it. A recovery under state version 2 dropped the cancellation of a rotation,
and the admins then activated the new root. Raising the state version retired that root, and OpenSSL rejected its certificates.

**Cause.** The upgrade records the earlier loss, and the members report the cancellation regardless of the later activation.

**Fix.** The tester proposed to forget a cancellation once the new root is active. A dropped retirement of the *old* root has the same fault,
since that root issues again after the recovery. So a member forgets any retirement once a log of version 1 or 2 continues without it.
The seal's time tells that from a replay of earlier batches, which must keep the mark; the log size cannot, because the recovered log is shorter.

**Test.** `sim.TestRaisedStateVersionRepeatsNoRetirementOfARootInUse` failed for both roots. The tester's script holds.
