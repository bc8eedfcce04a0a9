# A call with an unknown outcome cancelled the repair of a lost release

**Found by** an independent tester of the recorded limits (`listed-unknown-call-keeps-lost-release`).

**How it showed.** A recovery lost a release, a later `Register` timed out, and the released address kept resolving.

**Cause.** That of [followup-unknown-call-cancels-setaddress.md](followup-unknown-call-cancels-setaddress.md).

**Fix.** The same. The instance stays undeclared unless the call commits, and is then released again.

**Cost.** None.

**Test.** `TestUnknownCallCancelsNoRepairOfALostRelease` in `internal/host/reconcile`.
