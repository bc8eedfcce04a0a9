# A call that timed out cancelled a pending `SetAddress`

**Found by** an independent tester who followed up on known bugs (`followup-unknown-call-cancels-setaddress`).

**How it showed.** After an outage, DNS kept the old address, which neither `SetAddress` nor the `Register` with an unknown outcome had asked for.

**Cause.** A call replaced the intent of its record with "leave it alone", and only a receipt ended that.

**Fix.** A call no longer changes the desired state until it has committed, and the reconciler gets its outcome. See [desired-state.md](../../desired-state.md).

**Cost.** A call that has timed out commits more often afterwards, within its validity.

**Test.** `TestUnknownCallCancelsNoEarlierChange` and `TestRandomCallsAndFaultsLeaveWhatWasAskedFor` in `internal/host/reconcile`.
