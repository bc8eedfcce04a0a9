# A claim released the instance of a Consul registration

**Found by** running `septet run web --instance c-… -- true` with the ID that a lookup had given.

**How it showed.** The endpoint left DNS when the command ended, while `agent/services` still listed the service.

**Cause.** Registrations through Consul's API share the agent's client with its instances, but are not in the registry that refuses a second source. The end of the claim released the instance.

**Fix.** An agent with that listener refuses a claim whose instance ID has the form that registrations get.

**Options that lost.** A search of the registrations misses one that has committed and is not stored yet.

**Test.** `TestClaimCannotTakeAConsulRegistration` in `test/workloads`.
