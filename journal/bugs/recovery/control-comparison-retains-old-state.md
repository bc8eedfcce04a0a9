# The comparison of control records retained an old state

**Found by** a soak of the large fleet, in which a replica reached 4.8 GB after 66 minutes, and by reading every field that holds a `View`.

**Symptom.** Under churn, every replica held up to half as many trie nodes again as its state has. See the [measurements](../../churn-state.md#a-real-replica).

**Cause.** `recovery.Participant` kept the last `View` whose cluster or ceremony record had changed, to compare two pointers in it. A `View` pins both tries, so the arena kept every
node of that state until the next such change, usually a member's renewal.

**Fix.** It keeps a `state.ControlVersion`, which has only the two pointers.

**Test.** `sim.TestReplicasRetainNoSupersededView` holds weak pointers to the committed views of all replicas, so it covers every component.
