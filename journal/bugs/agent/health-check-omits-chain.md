# An HTTPS health check omitted the chain under a company's CA

**Found by** an independent tester of the agent and its interfaces (script `clients5-health-check-omits-chain`).

**How it showed.** A server that required a client certificate below the company's root failed every check, so its endpoint never joined.

**Cause.** The probe built its own `tls.Certificate` from the leaf alone.

**Fix.** The probe and `Identity` share `blocking.BuildTLSCertificate`.

**Cost.** None.

**Test.** `agent.TestProbePresentsTheIntermediates`.
