# The comparison of control records retained an old state

**Found by** a soak of the large fleet, in which a replica reached 4.8 GB after 66 minutes, and by reading every field that holds a `View`.

**Symptom.** Under churn, a replica held up to 70% more trie nodes than its state has, or 2 GB for the large fleet, by a benchmark. See the [measurements](../../churn-state.md#a-real-replica).

**Cause.** `recovery.Participant` kept the last `View` whose cluster or ceremony record had changed, to compare two pointers in it. A `View` pins both tries, so the arena kept every
node of that state until the next such change, usually a member's renewal.

**Fix.** It keeps a `state.ControlVersion`, which has only the two pointers.

**Test.** `sim.TestReplicasRetainNoSupersededView` holds weak pointers to the committed views of all replicas, so it covers every component.
