# Consul's API reported the last instances of dead hosts as passing

**Found by** the project's own check of its promises, and reproduced by an independent tester (`listed-consul-passes-dead-host`).

**How it showed.** After the mark of a service's only host, `health/service/web?passing` still listed its instance. The history checker had been loosened to accept that.

**Cause.** Such endpoints stay members for DNS, and the name trie did not say that they were down.

**Fix.** From state version 5, each member that is down has [one further leaf](../../name-sections.md#names-without-a-live-endpoint). Such a member is `critical`. The checker again accepts only live endpoints as passing. Version 4 cannot be protected: `_down` omits a dead process on a live host.

**Cost.** One leaf for each such member. Traefik drops the backends of a service whose hosts are all cut off from the cluster, as it does with Consul.

**Test.** `TestNameWithoutALiveEndpointIsFlaggedFromVersion5` in `internal/state`, and `TestListFollowsNamesAndStatuses` in `internal/agent/consul`.
