# Generating many RSA keys stopped the agent's DNS, and discarded the keys

**Found by** an independent tester of the agent and its interfaces (script `hosts-rsa-keys-starve-agent`).

**How it showed.** With 250 instances of `rsa4096` on two processors, up to half of the queries failed, and under 10 certificates were issued in 90 s.

**Cause.** Up to 256 generations ran at once, within the timeout of their updates, and took all of the updates' slots.

**Fix.** An RSA key is generated before its update takes a slot and starts its timeout, on at most half of the processors. A semaphore in `GenerateKey` would have kept the slots and the timeout, and blocked `Close`.

**Cost.** RSA keys use half of the processors, in the order of their requests. A Go program's own `GenerateKey` is not limited.

**Test.** `renewal.TestSlowKeysAreBoundedAndDelayNoOtherIdentity`.
