# Journal

One file per design decision: the problem, the options with their numbers, what failed, and the
choice. Entries record what was true when they were written. Current figures are in
[docs/performance.md](../docs/performance.md).

[bugs/](bugs/README.md) has one file per bug, by component.

## Consensus and the replica

- [A deterministic PBFT core, and serial numbers for durability](pbft-core-and-durability.md)
- [View changes: who complains, and who holds the payload](pbft-view-change.md)
- [One event loop per replica, with work moved off it](one-event-loop.md)
- [Splitting the node into components](replica-components.md)
- [Request signatures are checked at execution, not before the prepare vote](validity-at-execution.md)
- [One leader monitor, signatures before the vote, and relayed proposals](leader-monitor.md)
- [A search for the worst two liars](worst-case-search.md)
- [What two faulty replicas can add to a request](latency-bound.md)
- [Where the milliseconds go at 270 requests a second](latency-by-stage.md)
- [The backlog waits at the entry replicas](backlog-placement.md)
- [The entry window adapts to the cluster's speed](adaptive-window.md)
- [A peer that floods](flooding-peers.md)
- [Each host pays for its own waste](host-isolation.md)
- [A relay's share of a replica, and signed refusals](relay-shares.md)
- [Overload: serve the callers that still wait](overload.md)
- [Distant regions: a load is a rate, not a count](distant-regions.md)
- [The tail at peak churn, with two faulty replicas](latency-at-peak-churn.md)
- [Shortening the replacement of two faulty leaders](view-change-latency.md)
- [Two delays that no view change explains](latency-without-a-view-change.md)
- [Sharing connections before a key is proved](connection-isolation.md)
- [Replicas before clients](client-priority.md)
- [Evidence files](evidence-format.md)
- [Keeping the published checkpoint current without a quorum](checkpoint-publication.md)
- [A leader gains nothing by the order of a batch](batch-limits.md)
- [A peer pays for its time and its bytes](peer-cost.md)
- [Limits of encodings are derived](encoding-limits.md)

## The self-hosting loop

- [What a replica stores, and where](replica-start-and-keys.md)
- [The root certificate and the log key live in the epoch chain](authority-in-the-epoch-chain.md)
- [Key generation and resharing through the log](dkg-through-the-log.md)
- [Nothing that commits may stop a replica](zero-share.md)
- [Rejoining: resharing on request, and the quota of rotations](member-quotas.md)
- [Erasing old shares from memory](erasing-secrets.md)
- [Peer channels: renewal without loss, and recovery without a flag](transport-peer-channels.md)
- [Peers after a rotation or a move](peers-after-a-change.md)
- [Each snapshot chunk proves itself](snapshot-chunks.md)
- [Voting after an admin recovery](voting-after-a-recovery.md)
- [A recovery that loses nothing silently](recovery-without-silent-loss.md)
- [Truncating the log at a recovery](truncation-at-a-recovery.md)
- [A snapshot below the replica's own log](snapshot-below-the-log.md)
- [State sync from all sources](state-sync-from-all-sources.md)
- [Catching up during a storm](catch-up-in-a-storm.md)
- [A membership waits for the log](membership-waits-for-the-log.md)
- [Stopping a replica on purpose](rolling-restart.md)
- [One definition of the margin](health-margin.md)
- [A replaced leader stays replaced, and a correct one stays](leaders-across-epochs.md)
- [A recovery is a link of the epoch chain](recovery-as-a-link.md)
- [An exhaustive model of the admin recovery](recovery-model.md)
- [Planning a recovery](recovery-planner.md)
- [Applying a recovery link in the state machine](recovery-in-the-state-machine.md)
- [How a host follows a recovery](hosts-after-a-recovery.md)
- [Padding the log after a loss](padding-after-a-loss.md)
- [What a loss does to each operation of the admins](control-record-coverage.md)
- [Revocations after a signed loss](revocations-after-a-loss.md)
- [Proving the control record of a recovery](proving-the-control-record.md)

## Certificates

- [The CA key is shared with FROST](threshold-signature-scheme.md)
- [Processor time per threshold signature](frost-cpu.md)
- [A second point type, for batches](curve-arithmetic.md)
- [Group commitments in four lanes](vector-products.md)
- [Eight field products at once, without a wide multiplier](wide-field.md)
- [Choosing signers, and when to hedge](signer-selection.md)
- [One sign of a stalled signer repeats all its sessions](stalled-signers.md)
- [What a burst's signatures cost and wait for](signing-in-a-burst.md)
- [Signatures are requested when a batch is proposed](early-signing.md)
- [FROST3, and nonces ahead of a storm](frost3.md)
- [Backlogs are signed by commit-reveal](commit-reveal.md)
- [What the security of commit-reveal rests on](commit-reveal-security.md)
- [Late signers, and hosts with few requests](signing-lanes.md)
- [Certificates come from our own DER encoder](der-encoder.md)
- [Two parts of the certificate profile that stock clients rejected](certificate-profile.md)
- [Rotating the root without breaking a host](root-rotation.md)
- [Revoking a certificate blocks its instance](certificate-revocation-blocks-renewal.md)
- [The name trie announces the latest CRL](current-revocation-list.md)
- [Bounding and serving large CRLs](large-revocation-lists.md)
- [Long replies move in pages](paged-transfers.md)
- [CRLs are kept, sent and held as encoded entries](revocation-changes.md)
- [Replacing the root instead of listing a long loss](root-replacement.md)
- [The RSA issuer](rsa-issuer.md)
- [JWT-SVIDs](jwt-svids.md)
- [A correction of the clocks undoes no revocation](clock-corrections.md)

## Requests and state

- [One Ed25519 rule for requests](request-signature-verification.md)
- [Sequence numbers come from the log size](sequence-numbers.md)
- [A request overwrites only what its author has seen](unseen-changes.md)
- [Hosts and tokens end with their group and their author](group-generations.md)
- [Which requests carry no sequence check](request-ordering-exceptions.md)
- [Expiry uses log age and a lazy heap outside the sealed state](expiry-in-log-age.md)
- [Ended hosts leave the state with their token, and their keys after a week](host-tombstones.md)
- [A released instance keeps its certificates](instance-release.md)
- [Lists are snapshot chunks](verified-lists.md)
- [A client verifies the epoch chain once](chain-verified-once.md)
- [What one request costs the state machine](state-execution-cost.md)
- [Executing a storm of first issuances](state-storm-cost.md)
- [Tries in an arena](trie-arena.md)
- [The cost of all that follows the ordered batch](execution-cost.md)
- [What a certificate of a sparse host costs](sparse-host-cost.md)
- [The state that churn leaves](churn-state.md)
- [A batch's work follows its requests, and not the fleet](work-per-batch.md)
- [When a client sends a request to a second replica](client-hedging.md)
- [One calling policy, with one budget](calling-policy.md)
- [Only the replica admits a hedge](hedge-admission.md)
- [The tail at 270 requests a second, with two liars](latency-under-faults.md)
- [What redundancy costs at 270 requests a second](shared-writes.md)
- [When a client signs a request again](client-signing-again.md)
- [Spreading one client's requests over the replicas](busy-clients.md)
- [Client connections: framed TLS, and what each one costs](transport-client-connections.md)
- [Checking a head once](verify-head-cache.md)
- [A table of named rules for each state version](rules-table.md)
- [Removing the code for programs of state version 3](removing-state-version-3.md)
- [Refusing earlier programs](refusing-earlier-programs.md)
- [An instance moves once its holder is down](instance-moves.md)
- [Namespaces](namespaces.md)
- [Short-lived instances and the bound on a host's certificates](short-lived-instances.md)
- [A rejection is final](cancelled-requests.md)
- [The state machine decides who may claim an instance](exclusive-claims.md)

## Names

- [Freshness: batched nonces, and a deadline on the resolver's own clock](names-freshness.md)
- [What a resolver holds: a partial trie, exact prefixes, sampled large services](names-partial-trie.md)
- [Samples by rank, and proving that an address family is absent](names-samples-by-rank.md)
- [The cost of 40,000 resolvers to a replica](names-sync-cost.md)
- [40,000 hosts, each with one connection](sparse-hosts.md)
- [Syncs on a congested network: measure delivery, evict idle names, relays first](sync-congestion.md)
- [Signed digests in place of Merkle paths: built, and removed](signed-digests.md)
- [Resolvers on the calling policy](resolver-load.md)
- [The bytes of a sync](sync-bytes.md)
- [Pacing syncs without a configured bandwidth](sync-pacing.md)
- [Overload of syncs: two rules in place of pacing and hedge admission](sync-overload.md)
- [What a sync costs in the large fleet, and its roofline](sync-roofline.md)
- [Mirrors: the changes of each batch, and pages](mirror-steps-and-pages.md)
- [A backlog leaves in the order of the name trie](backlog-sweep.md)
- [Dead hosts: heartbeats as nonces, MACs, and votes for one instant](dead-hosts.md)
- [Sections of a service: withdrawn endpoints, ports, datacenters and aliases](name-sections.md)
- [Samples that stay while other endpoints change](stable-samples.md)
- [Untrusted relays for names](relay-tier.md)
- [Relays in the log: grant, discovery and priority](relay-discovery.md)
- [Hosts call relays, and replicas only when those fail](relay-routing.md)
- [Replicas ration the fallback with dial grants](dial-grants.md)
- [Why a backlog fed itself](backlog-amplification.md)
- [One fallback: replicas grant each connection, and a host keeps one record](fallback-design.md)
- [DNS: one response builder, and a cache of its output](dns-fast-path.md)
- [DNS: segmentation offload was built, measured and removed](dns-segmentation-offload.md)
- [Each registration belongs to one incarnation of one process](incarnations.md)
- [Heartbeats are dated rows with acknowledgements](heartbeat-rows.md)
- [Heartbeats take a relay, then datagrams, then a connection](heartbeat-paths.md)
- [An independent attack on endpoints, on real processes](endpoints-on-real-processes.md)
- [A lost region leaves DNS through the endpoint queue](region-loss.md)
- [One record of desired state, and one schedule for leases](desired-state.md)

## Storage and auditing

- [Telling a torn write from corruption](wal-framing.md)
- [The log's files](log-store-layout.md)
- [The compression level of entry bundles](log-compression-level.md)
- [Repairing a snapshot that no peer has](snapshot-repair.md)
- [A replica on a full disk](full-disk.md)
- [How stored tiles are verified, and what a proof costs](log-tile-verification.md)
- [What an auditor may conclude from untrusted heads](audit-heads-and-evidence.md)
- [When an audit or a mirror is complete](audit-completeness.md)
- [How fast an auditor can replay](audit-replay-pipeline.md)
- [The search index](audit-search-index.md)
- [Telling a loss from a fork](auditing-recoveries.md)

## Workloads and operators

- [Swapping credential files](credential-files.md)
- [The agent lends its privileges to no workload](agent-privileges.md)
- [An agent checks its own endpoints](endpoint-conflicts.md)
- [The tail of a cold restart](cold-restart-tail.md)
- [The time of a restart](restart-time.md)
- [Restarts with real agents](restart-with-agents.md)
- [Losing a datacenter](losing-a-datacenter.md)
- [A volume that is mounted after the start](late-volumes.md)
- [The agent's memory per instance](agent-memory.md)
- [Reloading the agent](agent-reload.md)
- [Workload API callers are identified by user and group](workload-api-callers.md)
- [ACME in the agent, without challenges](acme-in-the-agent.md)
- [Reading the files that people save](configuration-errors.md)
- [Collecting admin signatures offline](offline-admin-requests.md)
- [The development cluster runs the manual](dev-cluster-runs-the-manual.md)
- [The status page](status-page.md)
- [Units and packages](packaging.md)
- [One deterministic core for every host](host-core.md)
- [One reconciler keeps a process's endpoints](host-reconciler.md)
- [A Kubernetes controller that is one host with one process](kubernetes-controller.md)
- [The Kubernetes controller's memory and latency](kubernetes-performance.md)
- [A registry of instances](instance-registry.md)
- [The agent refuses where it guessed](agent-refusals.md)
- [What the agent has created, it creates again](agent-resources.md)
- [septet run](septet-run.md)
- [Consul's HTTP API, tags and metadata](consul-api.md)
- [The fleet view](fleet-view.md)
- [RSA certificates for pods](rsa-pods.md)
- [Hung volumes](hung-volumes.md)

## Testing

- [How much the consensus tests can see](pbft-verification.md)
- [Random whole-cluster simulation](random-simulation.md)
- [Bandwidth and processor limits on one machine](resource-limits-in-tests.md)
- [An operator and invariants in the simulator](simulated-operator.md)
- [Lying replicas as a wrapper](lying-replicas.md)
- [Seeded bugs](seeded-bugs.md)
- [Tests by promise, failure and attack](tests-by-failure.md)
- [Following the manual as a new user, and shortening it](following-the-manual.md)
- [Checking the promises from the clients' records](promise-check.md)
- [Testing the self-hosting loop on real processes](self-hosting-scenarios.md)
- [Stock clients run in a private network and mount namespace](stock-client-tests.md)
- [How many test clusters run at once](test-scheduling.md)
- [Checking recoveries, hostile hosts and relays from outside](chaos-recovery-and-hostile-hosts.md)
- [Checking the promises and the upgrade under state version 2](promise-check-version-2.md)
- [Checking the promises under state version 4, with real agents](promise-check-version-4.md)
- [The checks before the release of state version 4](release-checks-version-4.md)
- [Contradictions between the documents of 17dd522](document-contradictions.md)
- [Promises that left the manual](restored-promises.md)
- [The simulator's tests of the admin recovery](recovery-tests.md)
- [RSA roots in the history checker](rsa-history-checker.md)
- [One check of the state's invariants](state-invariants.md)

## Measuring

- [Draining 160,000 requests: what each change gained](storm-tuning.md)
- [Where a storm's time goes](where-a-storms-time-goes.md)
- [What bounds a burst](burst-cost.md)
- [Requests travel in bundles, and proposals refer to them](request-bundles.md)
- [A backlogged host is served in runs](host-runs.md)
- [A host's signed group travels together](signed-groups.md)
- [What a cold restart costs beyond its certificates](cold-restart-work.md)
- [The speed changes at full size](speed-at-full-size.md)
- [The limits at full size](limits-at-full-size.md)
- [A run of requests is one frame](request-runs.md)
- [A host's backlog shares signatures](shared-signatures.md)
- [A burst in about six seconds](burst-roofline.md)
- [A burst across regions waits for its windows](burst-windows.md)
- [Ten times the fleet](large-state.md)
- [Execution is a pipeline of three stages](executor-pipeline.md)
- [Vector code without assembly](vector-code.md)
- [A table for each key that a client trusts](client-verification.md)
- [Storms after the arena, the pipeline and the vector code](storm-results.md)
- [Batches grow in a storm](storm-batches.md)
- [A replica's renewal inside a burst](renewal-in-a-burst.md)
- [Keeping the load generator out of its own measurements](storm-generator.md)
- [A storm that restarts one datacenter](restart-storm.md)
- [100,000 hosts on one machine](large-fleet.md)
- [The large fleet on separate machines](large-fleet-on-separate-machines.md)
- [Where the time goes in the large fleet](where-the-time-goes.md)
- [A cold restart keeps the hosts at their relays](fleet-cold-start.md)
- [Comparing with peers, and the agent's memory](peer-benchmarks.md)
- [Running one scenario on 1,000 machines](fleet-run-tooling.md)
- [Running the fleet](fleet-run.md)
- [Figures from before relays carried requests](figures-before-relays.md)
- [Measurements up to the first release](first-release-measurements.md)
- [Side by side with the first release](release-comparison.md)
