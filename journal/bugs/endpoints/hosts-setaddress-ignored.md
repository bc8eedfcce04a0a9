# `SetAddress("")` was ignored after `Register`

**Found by** an independent tester of hosts (`hosts-setaddress-ignored`).

**How it showed.** A program that joined with `Register` and drained with `SetAddress("")` stayed in DNS the second time.

**Cause.** The `Identity` skipped the call if its own last address was empty, and `Register` did not change that.

**Fix.** Every `SetAddress` reaches the reconciler, which decides by its record. I first made `CheckEndpoint` and `RestoreEndpoint` read that record too.
A test on real processes showed that both are documented to concern the `Identity`'s own address, so it still remembers that for them.

**Cost.** None.

**Test.** `TestIdentityWithdrawsTheEndpointOfACall` in `client`, and `TestWithdrawalAppliesToTheEndpointOfACall` in `internal/host/reconcile`.
