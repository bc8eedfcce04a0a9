# A loss left the company's CA above a retired RSA root

**Found by** an independent tester of the control record, by reading.

**Symptom.** An RSA root had the company's CA as its anchor and as an extra root. The lost entries added a successor under that CA, and retired the first root. After the recovery
neither root existed, and the extra root stayed. Every workload then trusted the retired root through it.

**Cause.** The successor had kept the extra root in the record. `adoptRoots` dropped RSA roots without the rule of an ordinary retirement.

**Fix.** From state version 5 on it applies that rule to the kept extra roots.

The rule itself was reported as a silent removal. It is needed: an extra root in a chain vouches for the retired root. `root add` refuses such a root except for a chain from
before state version 5, where it reaches only the workloads that trust RSA roots. The description of `rsa retire` now states the removal.

**Cost.** The admins add the extra root again after they have certified the successor again.

**Test.** `state.TestLossOfASuccessorRemovesTheExtraRootAboveItsRetiredPredecessor`.
