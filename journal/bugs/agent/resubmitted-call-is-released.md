# A Go client released an endpoint that its program had committed with `Submit`

**Found by** an independent tester of the agent and its interfaces (script `fix5-resubmitted-call-is-released`).

**How it showed.** A `Register` was refused with an unknown outcome, and the program submitted its request again. The endpoint resolved, and the next listing released it.

**Cause.** The reconciler forgets a refused call, and `Submit` bypassed it.

**Fix.** `Submit` makes a request of the process's incarnation a pending call again. The committed state then decides whether it becomes the desired one: adopting it on its receipt would let the receipt of an old entry undo a later change.

**Cost.** Such a `Submit` costs a listing.

**Test.** `reconcile.TestSubmittedCallKeepsItsEffectUnlessALaterOneHasReplacedIt`.
