# `cert verify --allow-expired` failed after an RSA rotation

**Found by** an independent tester. Scripts: `operator-verify-after-rsa-rotation`.

**How it showed.** It exited with 1 for an expired certificate whose `bundle.pem` had an RSA root that had since retired.

**Cause.** The state keeps no certificate of a retired RSA root, and its serial number is no log index.

**Fix.** For an expired certificate only the receipt decides, as the help says. An unknown root in the bundle is printed. Taking the root from the
receipt would not cover a certificate of the default issuer that trusts RSA roots.

**Cost.** A foreign root in the bundle of an expired certificate no longer changes the exit code.

**Test.** `TestDealingAgainInterruptsNoWorkload` in `test/rsa`.

**Follow-up.** An independent tester found that only the text output named the unknown root: with `--json`, a bundle with a foreign CA passed
without a trace. The JSON output now has `bundle_error`, which the same test requires.
