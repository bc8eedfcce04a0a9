# A host that was upgraded and moved in one restart kept its former address

**Found by** an independent tester of fixes, with a variant of `consul7-default-address-outlasts-change`. 717bba9d has it too.

**Symptom.** The agent started on the files of 717bba9d at an address outside its grant. DNS and `health/service?passing` still gave the former one.

**Cause.** A registration whose owner was not yet known got the new address in its old instance. The cluster refused that, and kept the endpoint.

**Fix.** Every change of the default address takes a new instance. The agent releases the old one, since nothing declares it.

**Test.** `TestInheritedInstanceIsReplacedAfterAChangeOfAddress`.
