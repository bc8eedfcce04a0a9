# Calls for a root that cannot sign blocked the CRL of another

Found by reading. Up to 16,384 calls wait for a signature, each for up to 30 s. With a retiring root that has fewer than five holders, hosts or any unenrolled key reach that limit.
The replica then also refused the calls for the active root, whose signature it had.

A cached signature is now served at any number of waiters. The replica signs the latest list by itself, so the next retry finds it.

Test: `signing.TestWaitingCallsDoNotBlockACachedSignature`.
