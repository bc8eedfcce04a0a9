# A registration succeeded that no checkpoint covered

**Found by** an independent tester of earlier fixes, with the script `followup-reply-precedes-checkpoint`.

**Symptom.** Three replicas died amid registrations. One or two commands exited with 0, and no survivor's checkpoint had their entries.

**Cause.** The reply waited 500 ms for the head's signature, and was then sent without one, so that admins can repair a cluster that cannot sign.

**Fix.** No repair needs a registration, a deregistration or a revocation. Those now get a temporary refusal if the signature or its
[storage](../../checkpoint-publication.md) fails, as a certificate does. The client repeats the request, and reports an unknown outcome at its deadline.

**Cost.** While a quorum commits and cannot sign, such a request takes effect without a confirmation, and holds its place in the window for 30 s.

**Test.** `sim.RevocationIsNotConfirmedBeforeItsCheckpointIsStored`.
