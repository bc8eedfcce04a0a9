# Bugs

One file per bug: how it showed, its cause, the fix or the failed attempts, and its test.
The open ones are in the [known issues](../../README.md#known-issues).

## Admin recovery

- [A certificate before the RecordLoss kept a lost serial number valid](recovery/certificate-before-record-loss.md)
- [Clock skew kept a client from repairing its chain after a recovery](recovery/clock-skew-blocks-chain-repair.md)
- [Consul's API served the endpoints of a dropped branch as fresh](recovery/consul-cache-keeps-dropped-branch.md)
- [The comparison of control records retained an old state](recovery/control-comparison-retains-old-state.md)
- [Members accepted a dropped branch that was dated after its recovery](recovery/dropped-branch-dated-after-recovery.md)
- [A dropped link kept an empty replica from rejoining](recovery/dropped-link-blocks-empty-replica.md)
- [The request file of an earlier recovery reported a success](recovery/earlier-request-file-reports-success.md)
- [A skip restored a branch that an earlier recovery had dropped](recovery/epochs-dropped-mirror-restores.md)
- [An agent of 17dd522 is late to repeat an address change of a skipped epoch](recovery/epochs-earlier-agent-loses-address.md)
- [A restore lost the record of a skip, and new auditors reported a fork](recovery/epochs-mirror-lacks-skip-record.md)
- [`recover` advised abandoning more members than a quorum allows](recovery/epochs-recover-advises-rotated-members.md)
- [A pending skip blocked its replacement for the mirror's epoch](recovery/epochs-skip-blocks-earlier-epoch.md)
- [A pending recovery blocked its replacement once a later link had returned](recovery/epochs-skip-blocks-later-epoch.md)
- [An agent that missed 17 recoveries kept a dropped head](recovery/evicted-agent-refuses-lookups.md)
- [A lagging replica fetched a dropped branch and exited](recovery/evicted-lagging-replica-fetches-dropped-branch.md)
- [A replica that missed 17 recoveries stayed on a dropped branch](recovery/evicted-replica-keeps-dropped-branch.md)
- [A truncated `recoveries.evicted` blocked a restore](recovery/evicted-truncated-file-blocks-restore.md)
- [A recovery from key directories of 846c52b0 reverted the parameters, and refused a lost replacement of a member](recovery/followup-old-keys-recovery.md)
- [`recover` named no remedy for a member that forges heads](recovery/history-forged-head-fails-recover.md)
- [Empty learners fetched no snapshot below a lost epoch boundary](recovery/history-no-snapshot-below-lost-boundary.md)
- [After a recovery with two survivors, the others waited for pruned entries](recovery/history-recovery-awaits-pruned-entries.md)
- [A learner refused a recovery that had succeeded](recovery/history-refusal-after-restored-sharing.md)
- [Members that were restored from a mirror had no replay start](recovery/history-restore-lacks-replay-start.md)
- [A recovery to before a reverted addition reused member IDs](recovery/history-skipped-epochs-reuse-member-ids.md)
- [An interrupted restore led to a recovery that dropped the mirror's entries](recovery/interrupted-restore-loses-entries.md)
- [A kept certificate could be neither verified nor revoked by its directory](recovery/kept-certificate-with-a-dropped-head.md)
- [A mirror from before a share refresh restored nothing](recovery/known-k10-mirror-before-resharing.md)
- [A mirror from before the weekly key rotations restored nothing](recovery/known-k10-mirror-before-rotation.md)
- [Lost certificates could not be revoked, and shared serial numbers with new ones](recovery/known-k11-lost-certificate.md)
- [An abandoned replica served its dropped checkpoint at each start](recovery/known-k8-dropped-checkpoint.md)
- [A signed loss deleted entries after their volumes had returned](recovery/known-k9-loss-after-volumes-return.md)
- [A liar replayed a receipt or a CRL of a dropped branch](recovery/liar-replays-dropped-receipt.md)
- [Two liars chose the kept tree, or hid a gap in it](recovery/liars-choose-the-kept-tree.md)
- [A start no longer corrected a flipped bit in the key directory's record](recovery/long-record-keeps-flipped-bit.md)
- [`cert issue` succeeded with a certificate that a recovery had revoked](recovery/loss-issue-returns-revoked.md)
- [A loss left the company's CA above a retired RSA root](recovery/loss-keeps-parent-of-retired-rsa-root.md)
- [After a loss of unknown size, agents kept the replaced root and the auditor reported a fork](recovery/loss-of-unknown-size-reuses-indexes.md)
- [One member could revoke kept certificates with a loss that was never applied](recovery/loss-one-member-revokes-kept.md)
- [A stalled recovery blocked its replacement](recovery/loss-pending-recovery-blocks-next.md)
- [A RecordLoss that was queued when a survivor failed revoked kept certificates](recovery/loss-queued-vote-outlives-recovery.md)
- [A lost certificate became valid again if the lost entries had raised the lifetime](recovery/loss-raised-lifetime-outlasts-revocation.md)
- [A replaced recovery revoked certificates that were never lost](recovery/loss-replaced-recovery-revokes-kept.md)
- [A signed loss undid the revocations that it lost](recovery/loss-undoes-revocations.md)
- [A signed loss undid all but the latest 500 revocations](recovery/loss-undoes-the-oldest-revocations.md)
- [A recovery said that it kept every entry, while liars withheld most](recovery/lossless-plan-keeps-withheld-gap.md)
- [A long loss leaves certificates valid](recovery/lost-certificates-stay-valid.md)
- [An addition that committed as a recovery completed reused a member ID](recovery/marks-early-addition-reuses-member-id.md)
- [Members without the history pages stalled a signed recovery](recovery/members-without-pages-stall-a-signed-recovery.md)
- [Simultaneous key rotations made a recent mirror unusable](recovery/operator-late-rotations-expire-mirror.md)
- [A loss kept an RSA root's retirement and undid its successor's activation](recovery/operator-loss-demotes-rsa-root.md)
- [A loss silently removed an extra root that the lost entries had added](recovery/operator-loss-drops-extra-root.md)
- [After a loss that included a lower retention, no new mirror or auditor could start](recovery/operator-loss-lowers-retention-blocks-mirrors.md)
- [A pending member stayed on a dropped branch](recovery/operator-pending-member-keeps-dropped-branch.md)
- [A recovery could not hold the signatures of both sets of admins](recovery/operator-recovery-approval-limit.md)
- [A restore from before the moves of all members disconnected the hosts](recovery/operator-restore-after-moves-disconnects-hosts.md)
- [A mirror from before three address changes restored nothing](recovery/operator-restore-after-moves.md)
- [A restored member ignored a stored address that another member had in the mirror](recovery/operator-restore-ignores-reused-addresses.md)
- [`group set` gave its services to an operator's hosts from state version 1](recovery/operator-takeover-after-upgrade.md)
- [The planner took a forged list of members that its quorum did not need](recovery/planner-takes-a-forged-member-list.md)
- [A power loss hid the end of a dropped branch](recovery/power-loss-understates-lost-size.md)
- [A promise of other members could conflict with a later control record](recovery/promised-members-conflict-with-a-later-record.md)
- [Under state version 4, the control record of a loss could add a CA](recovery/record-of-version-4-adds-a-ca.md)
- [`recover` advised flags that could not help](recovery/recover-advises-futile-flags.md)
- [`recover` reads a receipt from a pipe twice](recovery/recover-reads-piped-receipt-twice.md)
- [A recovery waits for a clock offset that has been corrected](recovery/recover-waits-for-corrected-clock.md)
- [A member ignored the links of the recovered branch for a minute](recovery/recovered-links-dated-before-recovery.md)
- [The thirteenth recovery in a row did not complete](recovery/recoveries-exhaust-rotation-quota.md)
- [A recovery dropped batches that only one log held](recovery/recovery-drops-executed-batch.md)
- [The refusal of a recovery named the wrong cause](recovery/recovery-refusal-names-wrong-cause.md)
- [Retired admins could sign a recovery for an empty learner](recovery/recovery-retired-admins.md)
- [A client's chain mixed the links of both branches of a recovery](recovery/recovery-reused-epoch-numbers.md)
- [A leader stopped the log's time after a recovery](recovery/recovery-stopped-log-time.md)
- [A recovery that skipped no epoch reused member IDs](recovery/recovery-without-skip-reuses-member-id.md)
- [One removed signer kept a loss unrecorded](recovery/removed-signer-keeps-loss-unrecorded.md)
- [A recovery gave a new group's grant to the hosts of a deleted one](recovery/repeated-grant-reaches-a-deleted-group.md)
- [A partitioned member fetched the branch that a completed recovery had dropped](recovery/replaced-member-fetches-dropped-branch.md)
- [Queued RecordLoss requests revoked the certificates that a replacement had kept](recovery/replaced-queued-votes-revoke-kept.md)
- [A change of the admins kept a loss unrecorded](recovery/replaced-signers-keep-loss-unrecorded.md)
- [A recovery request could carry an extra root that its signers did not see](recovery/request-hides-extra-root.md)
- [A call across a recovery with a loss never completed](recovery/restore-call-across-recovery.md)
- [A host refused every CRL after a recovery had dropped a change of the roots](recovery/restore-crl-frozen.md)
- [A deregistration cancelled the repetition of a lost release](recovery/restore-deregistration-cancels-release.md)
- [A fetched earlier snapshot took a restored replica out of the margin](recovery/restore-earlier-snapshot-loses-replay-start.md)
- [A host that missed 17 recoveries kept a dropped epoch link](recovery/restore-evicted-record-disconnects-host.md)
- [A join that waits for a recovery reports a false conflict](recovery/restore-join-reports-false-conflict.md)
- [The auditor understated the range of a loss](recovery/restore-loss-range.md)
- [Repeating a lost `host join` locked out the running agent](recovery/restore-lost-enrolment.md)
- [A registration that a second recovery lost still cancelled a lost withdrawal](recovery/restore-lost-registration-cancels-withdrawal.md)
- [A withdrawal that a recovery had lost was not repeated](recovery/restore-lost-removal.md)
- [A lost `member add` stalled when it was repeated](recovery/restore-member-add-stalls.md)
- [A restore after an interrupted share refresh stalled the next ceremony](recovery/restore-minority-sharing-stalls-ceremony.md)
- [An interrupted `log mirror` left a mirror from which nothing could be restored](recovery/restore-mirror-snapshot.md)
- [With nine members, a recovery dropped entries without `LOSE` or padding](recovery/restore-nine-members-no-padding.md)
- [An agent of the first release kept a dropped CRL](recovery/restore-old-agent-crl-frozen.md)
- [A recovery by the previous command line left lost certificates valid](recovery/restore-old-command-line-no-padding.md)
- [An old `septet recover` made new replicas drop confirmed entries](recovery/restore-old-recover-command.md)
- [Join tokens of state version 1 escaped the later rules](recovery/restore-old-tokens.md)
- [A client's own request cancels the repetition of a withdrawal, although no log keeps it](recovery/restore-own-request-cancels-withdrawal.md)
- [A restore omitted the records of earlier recoveries](recovery/restore-records-dropped.md)
- [A client repeated a withdrawal that a recovery had kept](recovery/restore-redo-repeats-kept-withdrawal.md)
- [A repeated withdrawal removed a later registration](recovery/restore-redo-undoes-later-registration.md)
- [A refused registration cancelled the repetition of a lost withdrawal](recovery/restore-refused-registration-cancels-withdrawal.md)
- [An agent that reaches only relays misses a recovery](recovery/restore-relay-client-misses-recovery.md)
- [An agent behind a relay did not learn of a recovery](recovery/restore-relay-hides-recovery.md)
- [A request from a dropped branch overwrote a later change](recovery/restore-request-from-lost-branch.md)
- [`cert verify --skip-revocation` passed a lost certificate](recovery/restore-skip-revocation.md)
- [Endpoints registered under state version 1 stayed unmonitored](recovery/restore-unmonitored-after-upgrade.md)
- [An upgrade right after a loss halted the cluster](recovery/restore-upgrade-after-loss-halts.md)
- [Raising the state version revoked the active root](recovery/restore-upgrade-revokes-root.md)
- [Mounting three late volumes halted a healthy cluster](recovery/restore-volumes-mounted-together.md)
- [A request committed before the RecordLoss, and kept a lost serial number valid](recovery/restore-watched-requests-take-lost-serials.md)
- [A certificate without an address cancelled the repetition of a lost withdrawal](recovery/restore-withdrawal-dropped-after-issue.md)
- [A client that missed two recoveries did not repeat its lost withdrawal](recovery/restore-withdrawal-dropped-after-two-losses.md)
- [A repeated withdrawal removed a later registration after a certificate request](recovery/restore-withdrawal-removes-later-registration.md)
- [After a second restore the members accepted a mirror of a dropped branch](recovery/skips-dropped-mirror-restores.md)
- [A second restore lost the record that lets hosts drop an epoch link](recovery/skips-second-restore-disconnects-hosts.md)
- [A recovery dropped entries that a restored replica held](recovery/third-recovery-drops-held-entries.md)
- [`log restore` copied a mirror's expired entries, so an old mirror did not fit on a replica's disk](recovery/tools5-restore-exceeds-volume.md)
- [A control change that was decided and not committed blocked a recovery](recovery/uncommitted-control-change-blocks-recovery.md)

## Agent and credential files

- [While the reload command failed, generations were removed within a second](agent/agent-generation-removed-early.md)
- [After a new host key, the agent applied a service that it had refused](agent/agent-new-key-applies-refused-service.md)
- [The repeated reload signal terminated a server that initializes slowly](agent/agent-signal-kills-slow-server.md)
- [One slow replica deferred every hedge of `crl --allow-stale`](agent/agent-slow-replica-defers-every-hedge.md)
- [`crl --allow-stale` timed out on a slow link with a long round-trip time](agent/agent-stale-crl-hedges-during-handshake.md)
- [A reload kept a certificate with a removed extra name](agent/alias-keeps-removed-extra-name.md)
- [Without a quorum, a cached JWT waited 30 s for the caller's other service](agent/cached-jwt-waits-for-other-service.md)
- [A revocation reached the files up to 5 s after it reached the agent](agent/crl-delivery-delay.md)
- [A credential whose read timed out was never used](agent/delivery-late-read-ignored.md)
- [A reload that passed directories between instances destroyed a certificate](agent/delivery-reload-overwrites-moved-certificate.md)
- [A reload command under setsid lost its exit status](agent/delivery-setsid-hides-exit-status.md)
- [An upgraded agent without its state file removed roots from valid files](agent/delivery-upgrade-drops-roots.md)
- [A directory below `current` replaced another instance's certificate](agent/directory-below-current.md)
- [The manual's examples failed when appended to a joined host's configuration](agent/examples-fail-after-join.md)
- [Deleted files stayed missing for up to 30 s while the server was stopped](agent/failing-reload-delays-repair.md)
- [A host whose clock was ahead refused its own valid certificates](agent/fast-host-clock-refuses-valid-certificates.md)
- [`cert issue` destroyed a private key in an existing cert.pem](agent/files-cert-issue-overwrites-key.md)
- [A directory that was copied without links was never renewed](agent/files-copied-directory-never-renewed.md)
- [A reload removed a generation that a reader had just resolved](agent/files-generation-removed-early.md)
- [After a change of `owner`, the previous owner still read the key](agent/files-old-owner-reads-key.md)
- [The agent destroyed a private key in an existing cert.pem](agent/files-overwrites-key-in-pem.md)
- [The reload command ran as root behind a workload's link](agent/files-reload-command-follows-link.md)
- [A reload that changed an instance's directory dropped its certificate](agent/files-reload-drops-certificate.md)
- [A restarted agent put a removed root back into bundle.pem](agent/files-restart-reverts-bundle.md)
- [A revoked host kept an old CRL for a minute](agent/files-revoked-host-stale-crl.md)
- [The agent's own key in OpenSSL's default DER form stopped the deliveries](agent/files-traditional-der-key-refused.md)
- [Java found only one of two roots with the same subject](agent/files-truststore-drops-root.md)
- [The agent deleted a user's files in a directory named `current`](agent/files-user-directory-current-deleted.md)
- [The Workload API served an SVID of a retired root, also to a revoked instance](agent/grants-revoked-svid-served-after-root-replace.md)
- [An HTTPS health check omitted the chain under a company's CA](agent/health-check-omits-chain.md)
- [An agent with a new host key removed roots from valid files](agent/host-key-change-drops-roots.md)
- [One user's ended claims blocked every new instance of the host](agent/hosts-claims-exhaust-instances.md)
- [A host clock that was hours ahead disabled an HTTPS health check](agent/hosts-clock-ahead-disables-health-check.md)
- [A hung state directory stops the CRLs of all instances](agent/hosts-hung-state-stops-agent.md)
- [A hung volume with 16 instances stopped the files of all others](agent/hosts-hung-volume-blocks-deliveries.md)
- [One hung volume blocked a reload for good](agent/hosts-hung-volume-blocks-reload.md)
- [The agent was ready while a write hung](agent/hosts-hung-write-reports-ready.md)
- [The agent destroyed a user's bundle.pem and crl.pem](agent/hosts-overwrites-user-bundle.md)
- [The agent loaded a stored credential through a workload's link](agent/hosts-reads-through-untrusted-link.md)
- [The children of a reload command outlived its timeout](agent/hosts-reload-children-outlive-timeout.md)
- [A server that a reload command had started died at its first output](agent/hosts-reload-kills-started-server.md)
- [The agent held the whole output of a reload command in memory](agent/hosts-reload-output-unbounded.md)
- [A restarted agent adopted a foreign root from an altered bundle.pem](agent/hosts-restart-adopts-altered-bundle.md)
- [A restart withdrew the claims beyond about 370 of one user](agent/hosts-restart-drops-many-claims.md)
- [A slow start of the agent withdrew every running command](agent/hosts-slow-start-drops-claims.md)
- [An ACME key file on a hung volume blocked every reload and the agent's start](agent/hung-acme-key-stops-agent.md)
- [A file that was open on a hung volume stopped every reload command](agent/hung-open-file-stops-reloads.md)
- [A reload program on a hung volume froze the whole agent](agent/hung-reload-program-freezes-agent.md)
- [One hung volume blocked `systemctl reload septet-agent`](agent/hung-volume-blocks-unit-reload.md)
- [A hung volume delayed a starting agent by 10 s for each 32 of its instances](agent/hung-volume-delays-start.md)
- [Standard JWT libraries rejected every key of `FetchJWTBundles`](agent/jwt-bundle-key-use.md)
- [The agent dated JWTs by the host's clock](agent/jwt-cache-uses-host-clock.md)
- [Over the host's rate, `FetchJWTSVID` blocked for 30 s](agent/jwt-rate-wrong-code.md)
- [A volume that was mounted after the start stopped other instances' files](agent/late-volume-blocks-other-files.md)
- [`name lookup web.internal` returned another service if the domain was `internal`](agent/namespace-equal-to-domain-lookup.md)
- [An instance without a usable certificate kept retired roots and an old CRL](agent/operator-retired-rsa-root-stays-trusted.md)
- [A change of permissions after a renewal removed a key under its readers](agent/permission-change-removes-earlier-key.md)
- [A pid file from a container made the agent signal its own process 1](agent/pid-file-from-a-container.md)
- [With a hung user database, the agent was ready without its socket](agent/ready-without-claim-socket.md)
- [A reload accepts a link to the directory of an unchanged service](agent/reload-accepts-shared-directory.md)
- [A server keeps a revoked certificate if reload_command returns before the reload ends](agent/reload-command-misses-new-certificate.md)
- [A reload ignores a link whose new target lacks the rest of the path](agent/reload-ignores-link-to-new-release.md)
- [A reload ignored a retargeted link in `files.directory`](agent/reload-ignores-retargeted-link.md)
- [After a join in another datacenter, the agent registered the former address](agent/reload-new-key-registers-former-address.md)
- [A failed poll of the pid file repeated reload_command](agent/reload-poll-repeats-command.md)
- [A series of revocations keeps a server down that `reload_command` restarts](agent/reload-revocations-keep-server-down.md)
- [A second reload_signal ends a server that is still restarting](agent/reload-second-signal-ends-server.md)
- [The repeated reload signal terminated a starting server](agent/reload-signal-kills-starting-server.md)
- [A series of revocations keeps a server down that reloads slowly on `reload_signal`](agent/reload-signals-keep-server-down.md)
- [A server that uses sigwait missed a reload signal during its start](agent/reload-sigwait-server-misses-signal.md)
- [A slow reload command makes the agent unready](agent/reload-slow-command-makes-agent-unready.md)
- [`crl --allow-stale` timed out on a slow link](agent/reload-stale-crl-saturates-link.md)
- [A reload drops a certificate while the volume of a link is unmounted](agent/reload-unmounted-link-drops-certificate.md)
- [A restarted agent did not know which instances were claims, or whose](agent/restart-forgets-claims.md)
- [A restart of the agent gave a running command's instance to another claim](agent/restart-gives-claim-away.md)
- [A Go client released an endpoint that its program had committed with `Submit`](agent/resubmitted-call-is-released.md)
- [A reload command that rewrote `cert.pem` left one backup for each renewal](agent/rewritten-certificate-backups.md)
- [The agent replaced the roots beside another cluster's certificate](agent/roots-beside-another-clusters-certificate.md)
- [Generating many RSA keys stopped the agent's DNS, and discarded the keys](agent/rsa-keys-starve-agent.md)
- [At the start, a linked directory could pass to another instance](agent/start-reassigns-shared-directory.md)
- [A reader of the top-level files can get a certificate and a key of two renewals](agent/top-level-files-mismatch.md)
- [The keys of `[[service]] metadata` lost their case](agent/user-metadata-key-case.md)
- [A caller with two instances lost the RSA root in the Workload API](agent/workload-api-drops-rsa-root.md)

## Auditor, mirror and verifier

- [`audit --accept-gap` accepts a leading zero](audit/audit-accepts-leading-zero.md)
- [A resumed auditor forgets the longer branch of a fork](audit/audit-forgets-longer-fork.md)
- [An auditor forgets a head that contradicts the log](audit/audit-forgets-unproven-fork.md)
- [`audit --head` ignores a receipt from a pipe](audit/audit-ignores-piped-head.md)
- [The auditor was silent about a mirror from before `admin set`](audit/auditor-silent-about-former-admins.md)
- [The auditor was silent about a mirror from before a recovery](audit/auditor-silent-about-missing-recovery.md)
- [After 17 recoveries, an approved loss was reported as a fork](audit/evicted-auditor-accuses-members.md)
- [A new auditor of a long log wrote a file for each million pruned entries](audit/index-file-for-each-skipped-segment.md)
- [A later recovery reduced a fork to a warning](audit/later-recovery-excuses-fork.md)
- [`log mirror --repair` replaced an intact `<bundle>.last` with a narrower bundle](audit/mirror-repair-narrows-last-bundle.md)
- [`log mirror --repair` replaced an intact `snapshot.first` after the retention was shortened](audit/mirror-repair-replaces-first-snapshot.md)
- [An audit of a mirror that lacks a recovery record reported a fork](audit/missing-recovery-record-accuses-members.md)
- [After a loss, one member that served the dropped branch stopped every auditor](audit/operator-abandoned-member-fails-audits.md)
- [`audit --accept-recovery` could not be repeated](audit/operator-accept-recovery-not-repeatable.md)
- [A resumed auditor skipped pruned entries if its first pass had had no quorum](audit/operator-audit-accepts-gap.md)
- [One failed request made the auditor record a signed loss as a fork](audit/operator-audit-false-fork.md)
- [The auditor forgot a proven loss](audit/operator-audit-forgets-loss.md)
- [Log commands read a dropped branch beside a correct source](audit/operator-log-reads-dropped-branch.md)
- [One source with a dropped branch ruined a new mirror](audit/operator-mirror-adopts-dropped-branch.md)
- [After a gap, a mirror denied entries that it had served](audit/operator-mirror-gap-hides-entries.md)
- [A mirror omitted the recoveries after one failed request](audit/operator-mirror-omits-recoveries.md)
- [A mirror of a pruned log replaced the snapshot that its entries need](audit/operator-mirror-replaces-replay-start.md)
- [`host report` omitted an endpoint after the lifetime was lowered](audit/operator-report-lowered-lifetime.md)
- [Searches of an index of the first release silently omitted enrolments](audit/operator-report-old-index.md)
- [`log search` showed nothing of a large change](audit/operator-search-omits-large-change.md)
- [A shorter HTTP source made a pruned entry count as unavailable](audit/outdated-source-hides-pruning.md)
- [A rate limit in front of the log stopped every read](audit/rate-limit-stops-every-read.md)
- [A key rotation failed a mirror or an audit while two members were silent](audit/rotation-fails-mirror-with-two-silent.md)
- [An abandoned member failed the audit of the recovered log](audit/skips-abandoned-member-fails-new-audit.md)
- [The log client took a URL for one plain server](audit/source-is-one-plain-server.md)
- [The auditor did not warn about a mirror from before a change of the roots](audit/upgrade-auditor-misses-root-change.md)
- [A repair kept damaged partial tiles of earlier checkpoints](audit/upgrade-repair-keeps-damaged-partial.md)
- [Results, events and errors printed the password of a `--log` URL](audit/url-password-in-output.md)
- [`tools/verifier` rejects a receipt with trailing white space](audit/verifier-rejects-trailing-blank-line.md)

## Authorization

- [The released certificates of an absent host could not be revoked with it](authorization/absent-host-unrevocable.md)
- [One failed write made the agent refuse a copied directory for good](authorization/authority-copied-directory-failed-write.md)
- [The previous owner read the key in use from the agent's backups](authorization/authority-copied-directory-old-owner.md)
- [A certificate of an earlier host kept an operator from revoking its own](authorization/authority-expired-certificate-blocks-revoke.md)
- [A killed `cert issue` left dangling links if the old files were links](authorization/authority-issue-drops-linked-files.md)
- [A reader got ENOENT while `cert issue` replaced its files](authorization/authority-issue-hides-files.md)
- [`cert issue` ignored the group of a set-group-ID directory](authorization/authority-issue-ignores-setgid.md)
- [After one `member rotate`, a faulty member could rotate without limit](authorization/authority-member-rotation-quota.md)
- [A list filter found nothing for a spelling that the cluster had accepted](authorization/authz-address-filter-spelling.md)
- [Two joins at once left a key that was not the enrolled one](authorization/authz-concurrent-join-loses-key.md)
- [Two `request sign` commands at once lost a signature](authorization/authz-concurrent-sign-loses-signature.md)
- [An empty flag counted as an absent one](authorization/authz-empty-flag-commits.md)
- [Commands dropped all but one value of a flag](authorization/authz-flag-values-dropped.md)
- [A join of a second cluster destroyed the first cluster's host key](authorization/authz-join-overwrites-key.md)
- [`operator list --service` omitted the scope `*` for an alias or `_relay`](authorization/authz-operator-list-filter.md)
- [The 49th relay of a datacenter with a long name halted every replica](authorization/authz-relay-name-halts-cluster.md)
- [A repeated command reported the commit of an earlier one](authorization/authz-repeated-request-lost.md)
- [A committed request got "no quorum" once its entry was pruned](authorization/authz-resubmit-after-pruning.md)
- [A revoked host joined again with the token that had admitted it](authorization/authz-revoked-host-rejoins.md)
- [A superseded `member set-address` committed later, for a new member of the same name](authorization/authz-stale-address-request.md)
- [A table header in another letter case dropped the tables before it](authorization/authz-table-case-drops-tables.md)
- [A join token's key was accepted as an operator's key](authorization/authz-token-key-two-roles.md)
- [A host could omit the granted subject and the distribution point](authorization/faulty-host-omits-certificate-terms.md)
- [Two members could have equivalent addresses](authorization/genesis-equivalent-addresses.md)
- [`genesis create` accepted a member's signing key as an admin key](authorization/genesis-member-key-as-admin-key.md)
- [A long service name chose the certificate's OU](authorization/grants-operator-chooses-organizational-unit.md)
- [A replayed admin request made issuance fail](authorization/history-replayed-admin-request-stops-issuance.md)
- [A move left a certificate of the old holder valid](authorization/hosts-move-keeps-certificate-valid.md)
- [A revoked instance ID stayed blocked after its host was revoked](authorization/instance-block-outlasts-enrolment.md)
- [`host revoke` revoked a released certificate outside the operator's scope](authorization/known-k14-host-revoke-scope.md)
- [`member remove` and `member rotate` files applied to a replacement of the same name](authorization/known-stale-member-request.md)
- [With a clock skew bound of 5 minutes, no pod got a certificate](authorization/kubernetes-clock-skew-stops-pods.md)
- [A node got every further name of a namespace in which it ran one pod](authorization/kubernetes-node-gets-further-names.md)
- [cert-manager kept revoked certificates for hours](authorization/kubernetes-revoked-certificate-kept.md)
- [A flooding namespace gained certificates at each failover](authorization/kubernetes-share-resets-at-a-failover.md)
- [The controller presented old CRLs as current](authorization/kubernetes-stale-crl.md)
- [After an upgrade of the controller, a Certificate with a subject was not renewed](authorization/kubernetes-subject-ends-renewal.md)
- [A correction of the clocks made revoked certificates valid](authorization/listed-revoked-certificate-returns.md)
- [`apply --dry-run` accepted a group that `apply` refused](authorization/moves-apply-narrows-scope-before-group.md)
- [`apply` submitted a group concurrently with the scope of its operator](authorization/operator-apply-races-scope-and-group.md)
- [A healthy cluster answered a replaced admin with "no quorum"](authorization/operator-replaced-admin-no-quorum.md)
- [A revoked host joined again with the second of its three tokens](authorization/operator-revoked-host-keeps-middle-token.md)
- [`token list` showed tokens of removed operators and admins](authorization/operator-token-list-ended-authority.md)
- [Each restart replaced a certificate that the cluster had lengthened](authorization/restart-replaces-short-certificate.md)
- [A revoked host key could be enrolled again after a week](authorization/retired-key-forgotten.md)
- [A revoked certificate kept an operator from revoking its host](authorization/revocation-revoked-page-blocks-operator.md)
- [`host revoke` names no token if its key comes from a pipe](authorization/revoke-piped-key-skips-tokens.md)
- [A revoked host joined under another name with its token](authorization/revoked-host-keeps-its-token.md)
- [A full page of released certificates overwrote another](authorization/shared-page-overwritten.md)
- [A short certificate of a fast leader is not yet valid](authorization/short-lifetime-not-yet-valid.md)
- [A raise of the skew made a revoked certificate valid again](authorization/skew-raise-returns-revoked.md)
- [State version 3 barred a token that followed a revocation under version 2](authorization/tokens-upgrade-bars-later-token.md)

## Commands and status

- [`audit --once` refused the directory of a running auditor](commands/audit-once-refuses-running-auditor.md)
- [Some commands exited with 0 although their output was not written](commands/cli-unwritten-output-exits-with-zero.md)
- [A command exited before a slow write of its state file had ended](commands/command-exits-before-state-file.md)
- [`rsa certify` accepted chains under which OpenSSL rejected the leaves](commands/company-ca-constraints.md)
- [`config check` printed a reload command's password](commands/config-check-prints-password.md)
- [A killed `cert issue` left a new certificate beside the old key](commands/core-cert-issue-crash-mismatch.md)
- [Doctor failed a data directory at the root of an ext4 volume](commands/core-doctor-lost-found.md)
- [`cert issue --csr` ignored a SEC 1 or PKCS #1 key.pem](commands/core-traditional-keys.md)
- [`cert issue --csr` dropped the request's names silently](commands/csr-names-dropped.md)
- [`doctor` passes a data directory that links to a missing directory](commands/doctor-ignores-dangling-data-link.md)
- [`doctor` passed an expired RSA root and a service that was not loaded](commands/doctor-misses-expiry-and-unloaded-service.md)
- [`doctor` passes a replica whose data directory belongs to root](commands/doctor-misses-root-owned-data.md)
- [`doctor` passes a service file that every user can write](commands/doctor-misses-writable-service-file.md)
- [`doctor` skips the files in a group-writable volume of root](commands/doctor-skips-group-writable-volume.md)
- [`apply --dry-run` and `instance explain` missed refusals](commands/dry-run-and-explain-copy-rules.md)
- [`apply --dry-run` passed with a rejected key](commands/dry-run-passes-rejected-key.md)
- [One lying replica made `septet fleet --json` fail](commands/fleet-liar-breaks-json.md)
- [Extensions, flags and filters were dropped silently](commands/further-input-dropped.md)
- [One liar made `septet apply` fail on a valid file](commands/history-liar-fails-apply.md)
- [`septet run` exited with 1 if the agent stopped before the first certificate](commands/hosts-run-exit-code-at-restart.md)
- [A full temporary directory took a running command out of DNS](commands/hosts-run-full-disk-flaps.md)
- [`replica init` overwrote an existing member.toml](commands/known-init-overwrites-member-file.md)
- [The margin ignored a pending membership](commands/margin-ignores-pending-membership.md)
- [safe-to-stop judged an earlier membership](commands/members-safe-to-stop-uses-old-epoch.md)
- [One liar supplied the counts of `septet fleet`](commands/one-liar-supplies-fleet-counts.md)
- [`host report` showed a certificate of a retired root as not revoked](commands/report-misses-retired-root.md)
- [A restart of the agent killed a command whose standard error had no reader](commands/reports-run-closed-stderr-kills-command.md)
- [After Ctrl-C, a script continued with the command after `septet run`](commands/reports-run-ctrl-c-continues-script.md)
- [One signal to the process group reached the command twice](commands/reports-run-group-signal-doubled.md)
- [As process 1, `septet run` left orphans as zombies](commands/reports-run-pid1-zombies.md)
- [A command that changed its user outlived a killed `septet run`](commands/reports-run-setuid-command-survives.md)
- [`septet run` reset ignored signals, and died of SIGRTMIN](commands/reports-run-signals-that-go-hides.md)
- [A burst of SIGRTMIN made `septet run` drop other signals](commands/run-burst-of-sigrtmin-drops-other-signals.md)
- [`septet run` passed on only eight signals](commands/run-drops-signals.md)
- [Each `septet run` left a zombie in a container](commands/run-leaves-zombie-shells.md)
- [The lost-datacenter runbook made a configuration invalid](commands/runbook-repeats-a-key.md)
- [`safe-to-stop` permitted a stop that ended RSA signing](commands/safe-to-stop-ends-rsa.md)
- [`log search`, `host report` and the status page omitted matches](commands/search-omits-matches.md)
- [Searches hid a gap in the log, and the entries of an alias](commands/searches-hide-gaps-and-aliases.md)
- [Searches omitted instances, a host's requests and the admins](commands/searches-omit-rows.md)
- [Passwords survived the masking of URLs](commands/secrets-outside-well-formed-urls.md)
- [Five small faults of the operator's tools](commands/small-faults-of-the-operator-tools.md)
- [`status` took an old head as proof of a quorum](commands/status-old-head-as-growth.md)
- [Status said NO QUORUM under one-way cuts while writes worked](commands/status-under-one-way-cuts.md)
- [`status` said that writes were refused while they committed](commands/status-unreachable-members-as-refused-writes.md)
- [An unreadable `suspect-key` stopped every start](commands/unreadable-suspect-key.md)
- [A URL was taken for a relative path](commands/url-taken-for-a-path.md)
- [`cert verify --allow-expired` failed after an RSA rotation](commands/verify-after-rsa-rotation.md)

## Consensus and log time

- [A liar could have logged requests verified without limit](consensus/bundles-repeat-logged-requests.md)
- [One faulty replica stopped the service with well-formed messages](consensus/byzantine-large-messages-stop-service.md)
- [A refused admin command exited with 4 while only control operations executed](consensus/cancellation-waits-for-service.md)
- [Backups replaced a correct leader whose clock was a little behind](consensus/clocks-correct-leader-replaced.md)
- [Writes stopped after unequal clocks stepped back](consensus/clocks-step-back-stops-writes.md)
- [A correct successor was deposed](consensus/correct-successor-deposed.md)
- [The limit on costly refusals changed execution without a state version](consensus/costly-limit-without-state-version.md)
- [Repeated calls for one request stopped the event loop, and hid or refused other callers](consensus/duplicate-calls.md)
- [A removed operator's token could still add entries](consensus/ended-token-logs-cancellations.md)
- [An enrolment storm deposed correct leaders](consensus/enrolment-deposes-leaders.md)
- [A flood of stalled bundles multiplied into acknowledgements](consensus/flood-of-stalled-bundles.md)
- [A `max_clock_skew` below the real skew prevented its own reversal](consensus/k4-clock-skew-blocks-its-reversal.md)
- [A replica behind a gap verified every proposal again and again](consensus/lagging-replica-verifies-without-bound.md)
- [A leader had valid requests refused by the order of its batches, and was not replaced](consensus/leader-arranges-refusals.md)
- [A leader could erase its proposals, and have a member verify others without end](consensus/leader-displaces-its-proposals.md)
- [A leader can hold the log age if certificates last about 10 s (open)](consensus/leader-holds-the-age-at-short-lifetimes.md)
- [A liar made the leader propose its own bundles twice](consensus/leader-repeats-its-own-bundle.md)
- [A faulty leader or a view change replaced a batch that only logs held](consensus/leader-replaces-executed-batch.md)
- [A lying replica committed a request that had been reported as rejected](consensus/liar-commits-rejected-request.md)
- [A signer that forged its log size was never charged for late shares](consensus/liar-forges-its-progress.md)
- [A lying leader made every issuance time out, and was not replaced](consensus/liars-costly-batches.md)
- [A lying leader added about 1,000 empty batches a second to the log](consensus/liars-empty-batches.md)
- [One lying replica raised the cluster-wide alert for slow requests](consensus/liars-slow-requests-alert.md)
- [A leader can split a clock jump into several steps of the log age](consensus/log-age-after-a-clock-jump.md)
- [A long validity lifted the limit on costly refusals](consensus/long-validity-lifts-cost-limit.md)
- [A new leader proposed a carried-over request again](consensus/new-leader-repeats-request.md)
- [A request that was rejected at admission committed later](consensus/ordering-admission-refusal-commits.md)
- [A rejected request committed later, with only correct replicas](consensus/ordering-rejected-request-commits.md)
- [A liar could get a correct peer throttled](consensus/peer-charged-for-its-bundle.md)
- [A quorum that needed a lagging member replaced leaders and fetched slowly](consensus/quorum-waits-for-a-lagging-member.md)
- [A request that a batch's limit had refused waited 10 s under the next leader](consensus/request-untimed-after-batch-limit.md)
- [A member that resumed complained about a correct leader](consensus/resumed-member-complains.md)
- [Two liars extended every deadline by starving two members](consensus/starved-members-extend-deadlines.md)
- [Two faulty members ended a correct leader's view](consensus/two-members-end-view.md)

## Endpoints and heartbeats

- [The members abstain for good, and no process is marked](endpoints/abstention-without-end.md)
- [With asymmetric routes, a replica's UDP answers were lost](endpoints/asymmetric-route-drops-datagrams.md)
- [`septet run` replaced an endpoint that had just been registered](endpoints/claim-replaces-a-recent-endpoint.md)
- [Closing a client could log that its endpoints cannot be restored](endpoints/close-warns-about-down-mark.md)
- [`Submit` of an old request undoes a newer confirmed call](endpoints/core7-submit-undoes-newer-call.md)
- [A program's Deregister succeeds and removes nothing](endpoints/deregister-keeps-a-commands-endpoint.md)
- [A host whose mark was cleared warned that its endpoints cannot be restored](endpoints/down-mark-false-warning.md)
- [After a fallback at the sender limit, `Submit` missed the call's entry](endpoints/fallback-hides-first-request.md)
- [After a fallback and a key rotation, `Submit` rejects a call that has committed](endpoints/fallback-rotation-hides-commit.md)
- [Dead hosts stayed in DNS if few hosts were alive](endpoints/few-live-hosts-keep-the-dead.md)
- [An agent's start removed an endpoint that a command had registered](endpoints/followup-agent-start-releases-command-endpoint.md)
- [`Deregister` directly after `NewIdentity` left the endpoint](endpoints/followup-deregister-keeps-endpoint.md)
- [One registration in a large tagged service stalls every write](endpoints/followup-layout-change-stalls-cluster.md)
- [After the lifetime was lowered, a restored endpoint lapsed once per lifetime](endpoints/followup-lowered-lifetime-lapses.md)
- [Under overload, a removal was dropped if its client closed](endpoints/followup-overload-drops-removal.md)
- [A call that timed out cancelled a pending `SetAddress`](endpoints/followup-unknown-call-cancels-setaddress.md)
- [A starting process sends no heartbeat until it has its listing](endpoints/heartbeats-wait-for-the-listing.md)
- [A deregistered Consul service stayed in DNS for a lifetime](endpoints/history-consul-deregistered-service-stays.md)
- [An instance that was added again had a certificate and no lease](endpoints/history-readded-instance-has-no-lease.md)
- [A rotation of the host key dropped the repetition of a lost withdrawal](endpoints/history-rotation-drops-withdrawal.md)
- [`septet run` took the instance of an unhealthy process](endpoints/hosts-claim-takes-unhealthy-instance.md)
- [After a reboot, an endpoint rejoined without a successful probe](endpoints/hosts-dead-workload-rejoins-after-reboot.md)
- [An endpoint with `SendHeartbeats` vanished after one lifetime](endpoints/hosts-heartbeat-endpoint-lapses.md)
- [An endpoint with `SendHeartbeats` never returned after a mark](endpoints/hosts-heartbeat-endpoint-not-restored.md)
- [A healthy instance did not rejoin its service while its renewal was refused](endpoints/hosts-refused-renewal-blocks-endpoint.md)
- [An agent that resumed with an expired certificate withdrew a healthy endpoint](endpoints/hosts-resume-withdraws-endpoint.md)
- [`septet run` could not take the only instance of a dead host](endpoints/hosts-run-cannot-take-over.md)
- [`SetAddress("")` was ignored after `Register`](endpoints/hosts-setaddress-ignored.md)
- [An agent needed up to 4 s to notice the end of packet loss](endpoints/hosts-slow-return-after-cut.md)
- [Deleted pods kept resolving while the controller's API server had no etcd](endpoints/kubernetes-api-server-without-etcd.md)
- [An etcd compaction during a list withdrew all but 500 pods](endpoints/kubernetes-compaction-during-a-list.md)
- [After a restore of etcd, the controllers missed every change](endpoints/kubernetes-etcd-restore.md)
- [A pod that was deleted while a leader started stayed in lookups](endpoints/kubernetes-pod-deleted-during-a-failover.md)
- [An ended pod stayed in lookups for over a minute after an outage of the API server](endpoints/kubernetes-removal-after-an-outage.md)
- [A Service omitted ready pods](endpoints/kubernetes-service-omits-pods.md)
- [Losing a machine with the leader and an API server withdrew every pod](endpoints/kubernetes-silent-api-server.md)
- [A Service that selected static pods had no endpoints and no event](endpoints/kubernetes-static-pod-dropped-silently.md)
- [A new Kubernetes leader withdrew ready pods, and registered an unready one](endpoints/kubernetes-successor-with-outdated-watch.md)
- [Overloaded members marked live hosts after a restart](endpoints/late-members-mark-live-hosts.md)
- [Liars delay a mark with an expiring vote or a replayed nonce](endpoints/liars-spoil-polls.md)
- [`septet run` replaced an endpoint that preceded its first entry](endpoints/listed-claim-replaces-endpoint.md)
- [A call with an unknown outcome cancelled the repair of a lost release](endpoints/listed-unknown-call-keeps-lost-release.md)
- [One page of a listing could take 4 MB](endpoints/listing-page-exceeds-slow-link.md)
- [One leader kept a dead host in its service by stopping the log's age](endpoints/logtime-dead-host-stays.md)
- [An instance moves on a mark that does not concern the request](endpoints/move-on-an-unrelated-mark.md)
- [After a new join, the agent applied the endpoint of a refused service](endpoints/moves-rejoin-applies-refused-endpoint.md)
- [After a new join, an unusable service made the agent register another service's former address](endpoints/operator-rejoin-registers-former-address.md)
- [Overdue leases with many leaves waited for idle batches](endpoints/overdue-leases-wait-for-heartbeats.md)
- [Two liars with wrong clocks had a live host marked down](endpoints/redated-round-repeats-a-liar.md)
- [Replicas refused the heartbeats of live hosts, and then marked them down](endpoints/refused-heartbeats-mark-live-hosts.md)
- [After a new join, an unchanged setting made the agent register a former address](endpoints/rejoin-registers-former-address.md)
- [After a new join, two refused instances with one directory got their new endpoints](endpoints/rejoin-shared-directory-gets-endpoints.md)
- [A host that returns from a mark is refused every operation for minutes](endpoints/relays-return-exhausts-rate.md)
- [One host stalls execution with removals that remove nothing](endpoints/removals-read-every-registration.md)
- [The revocation of a large host stalls every write](endpoints/revocation-stalls-writes.md)
- [A revoked host with many leaves stayed in DNS for more than 5 s](endpoints/revoked-host-stays-in-dns.md)
- [A member counted invalid heartbeats after its key rotation](endpoints/rotation-accepts-invalid-heartbeats.md)
- [At the sender limit, one silent replica failed `Register` and `Issue`](endpoints/sender-limit-fails-direct-call.md)
- [At the sender limit, one silent replica fails a call with a short timeout](endpoints/sender-limit-fails-short-call.md)
- [A program that has met the sender limit keeps a dead agent's endpoints in DNS](endpoints/sender-limit-keeps-dead-agent.md)
- [A registration dropped a running process from its endpoint](endpoints/senders-dropped-standbys.md)
- [A host that returned with only Go programs stayed in `_down`](endpoints/senders-host-stays-marked-down.md)
- [One host's processes delay the withdrawals of all others](endpoints/shared-instances-fill-the-queue.md)
- [Crash loops exhausted a host's senders, and other programs were refused](endpoints/standby-crash-loop-exhausts-senders.md)
- [Dial of a large service tried only four local endpoints](endpoints/standby-dial-skips-local-endpoints.md)
- [An expired first certificate was pending for only 30 s](endpoints/standby-expired-svid-blocks-valid-one.md)
- [A standby keeps a dead process's ports or endpoint in DNS](endpoints/standby-keeps-dead-registrations.md)
- [A revocation changed a caller's default SVID until the renewal](endpoints/standby-revocation-changes-default-svid.md)
- [A restarted agent that cannot adopt keeps a removed endpoint for 2 minutes](endpoints/successor-keeps-removed-endpoint.md)
- [A host suspended the paths of its heartbeats, and was marked down after an outage](endpoints/suspended-heartbeat-paths.md)
- [The tagged endpoints of a large dead process left DNS late](endpoints/tagged-endpoints-leave-late.md)
- [A program from before state version 3 was no standby](endpoints/tokens-failed-restart-drops-endpoint.md)
- [A call with an unknown outcome keeps a lost release from being repeated](endpoints/unknown-call-keeps-a-lost-release.md)

## Go client and calling policy

- [One configured address that refused connections kept a host from the reachable members](client/calling-dead-configured-address-starves-members.md)
- [Status, doctor and safe-to-stop counted a member whose logged address was dead](client/calling-status-hides-wrong-address.md)
- [An alert was lost for good if the auditor could not write its output](client/client-alert-full-disk.md)
- [Close from OnIssue deadlocked](client/client-close-in-onissue.md)
- [A client that was closed during an outage reported that outage forever](client/client-closed-lookup-reports-outage.md)
- [Concurrent calls for one instance rejected each other](client/client-concurrent-issue.md)
- [Dial tried no remote endpoint of a large service](client/client-dial-skips-remote-endpoints.md)
- [Calls that waited for others did not report a lost quorum](client/client-errnoquorum.md)
- [Evidence of a fork named no member once the signing keys had rotated](client/client-fork-no-culprit.md)
- [A gRPC channel stayed broken after one overload](client/client-grpc-resolver-stops.md)
- [`audit --head DIR` failed on an agent's directory, and passed over receipts that prove a fork](client/client-head-directory.md)
- [A missing index file was replaced with an empty one, and searches then denied logged certificates](client/client-index-missing.md)
- [Issue reported that no request was sent, although the certificate was in the log](client/client-issue-unsent.md)
- [MaintainEnrolment did not return after Close](client/client-maintain-enrolment-after-close.md)
- [Renew was ignored while OnIssue ran](client/client-renew-in-onissue.md)
- [`host report` omitted an endpoint that still resolved after a long outage](client/client-report-outage.md)
- [After a lost reply the client signed a committed request again](client/client-resign-committed.md)
- [A restart during an outage changed a caller's default SVID](client/client-restart-changes-default-svid.md)
- [A restarted agent served an SVID that was revoked while it was stopped](client/client-restart-serves-revoked-svid.md)
- [A revoked identity still completed handshakes by resuming sessions](client/client-resume-revoked.md)
- [An entry counted as pruned while the source that held it was down](client/client-source-down-pruned.md)
- [A stale process shortened the shared state file](client/client-statefile.md)
- [`cert verify` failed for a valid certificate after eight cancelled root rotations](client/client-verify-after-cancelled-rotations.md)
- [WaitForCredential returned a stored credential of a retired root](client/client-wait-returns-retired-credential.md)
- [A key rotation during `log checkpoint` gave "no quorum"](client/core5-rotation-fails-checkpoint.md)
- [A starting Go server accepts a revoked certificate](client/crl-superseded-at-start.md)
- [Dials sent no server name](client/dial-sends-no-server-name.md)
- [The first handshakes presented a revoked stored certificate](client/first-handshake-presents-revoked-certificate.md)
- [The Go client accepted revoked peers until its first CRL](client/handshake-without-crl.md)
- [Dial failed once a service had 49 endpoints](client/hosts-dial-fails-with-invalid-datacenter.md)
- [A client kept its retired key after Submit completed a rotation](client/hosts-resubmitted-rotation-keeps-old-key.md)
- [A hung state directory blocked `Client.Close` and the agent's shutdown](client/hung-state-blocks-close.md)
- [Two false refusals and one from a lagging replica rejected a valid request](client/lagging-refusal.md)
- [A client missed a member that ran at another member's logged address](client/moves-reused-address-hides-member.md)
- [A request timed out although a fallback address was connected](client/moves-silent-addresses-block-writes.md)
- [After the clocks stepped back, replicas exhausted their renewal quota](client/operator-clock-step-stops-renewals.md)
- [Concurrent calls turned rejections into unknown outcomes](client/outcomes-concurrent-rejection-unknown.md)
- [A lagging replica helped to reject a valid read](client/outcomes-lagging-replica-rejects-read.md)
- [After a recovery with a loss, one call committed twice](client/outcomes-loss-repeats-committed-call.md)
- [Relays that replayed old heads made every request expire](client/relays-old-heads-expire-requests.md)
- [Relays that served a host's other requests held one beyond the bound](client/relays-withhold-one-request.md)
- [The agent held back a renewed certificate while the written one expired](client/renewal-withheld-past-expiry.md)
- [`request submit` reports no quorum for an operator's request that is valid for over an hour](client/request-operator-validity-no-quorum.md)
- [A request waited 3 s for dead relays, beside a working one](client/request-waits-for-dials-of-dead-relays.md)
- [After a partition a new call failed at once with an unknown outcome](client/requests-call-fails-after-partition.md)
- [WaitForCredential deadlocked in OnIssue](client/requests-wait-in-onissue.md)
- [One stale replica failed a call if the host's clock was behind](client/requests-wrong-clock-stale-head.md)
- [After an outage a call retried the dead replicas for as long again](client/retries-favour-dead-replicas.md)
- [A slow refusal sent a request to more than three overloaded replicas](client/slow-refusal-duplicates-request.md)
- [Records for the WAL grew without bound while its disk hung](client/unwritten-records-unbounded.md)
- [Watch and the gRPC resolver missed the local endpoints of a large service](client/watch-misses-local-endpoints.md)

## Lookups and relays

- [A backlog behind correct relays fed itself](names/backlog-feeds-itself.md)
- [A burst from 40,000 hosts got lookups refused](names/burst-refuses-lookups.md)
- [One faulty replica made a relay hold gigabytes of unverified replies](names/byzantine-future-epoch-exhausts-relay.md)
- [A resolver with a long cache never synced again after a pause](names/cache-exceeds-reply-limit.md)
- [A lying replica could fill a relay's memory with false versions](names/cancelling-steps-fill-a-relay.md)
- [A delta made a resolver panic](names/delta-reads-a-pruned-node.md)
- [One liar kept a mirror filling without end](names/fill-under-an-old-head.md)
- [Lying relays and a forged load held a renewal for up to 16 minutes](names/forged-load-holds-a-renewal.md)
- [A forged mirror update cost hundreds of megabytes before its verification](names/forged-mirror-update.md)
- [Dead relays delayed calls by 25 s](names/history-dead-relays-delay-calls.md)
- [A relay served a revoked host while a replica was partitioned](names/history-relay-serves-revoked-host.md)
- [Silent relays cost a command one wait for each type of call](names/history-silent-relays-fail-cert-issue.md)
- [Stale lookups kept a host with a slow link from becoming fresh](names/hosts-fallback-saturates-slow-link.md)
- [A fresh sync discarded the names that were cached in an outage](names/hosts-fresh-sync-evicts-stale-names.md)
- [Some errors of lookups had the wrong class](names/hosts-lookup-error-classes.md)
- [A host over its rate limit refused lookups when one replica was silent](names/hosts-rate-limit-blocks-lookups.md)
- [A stale lookup failed if the only replica was behind](names/hosts-stale-name-from-lagging-replica.md)
- [A restarted agent got no stale name from a replica of an earlier epoch](names/hosts-stale-restart-with-earlier-epoch.md)
- [Lying relays could keep a host on an old CRL without end](names/invalid-patches-reset-the-stall.md)
- [Labels counted as cached endpoints](names/labels-evict-cached-names.md)
- [One oversized name made a resolver refuse all others](names/large-name-refuses-all-names.md)
- [A commit delay of over a second refused every lookup](names/late-commits-refuse-lookups.md)
- [Idle replicas with a high latency granted dials as in a backlog](names/latency-counts-as-backlog.md)
- [Under load a liar held its hosts' lookups and requests](names/liar-holds-hosts-under-load.md)
- [A lying replica could lengthen every round of a relay to 0.7 s](names/liar-lengthens-relay-rounds.md)
- [A liar with a host's address held its renewals](names/liar-with-the-hosts-address-holds-a-renewal.md)
- [A watch with `AllowStale` never called back](names/library-stale-watch-never-calls-back.md)
- [A program at the limit of watches learned of a revocation a minute late](names/library-watch-limit-delays-revocation.md)
- [A program at the limit of watches did not clear its down mark](names/library-watch-limit-keeps-down-mark.md)
- [The fallback's names made a host with a slow link stale again](names/marks-inherited-names-stall-slow-link.md)
- [A mirror never filled over a slow link](names/mirror-never-fills-on-slow-link.md)
- [A cached name was refused once a lagging replica had served another](names/names-cached-withdrawn-name-refused.md)
- [A cloned host replaces the original's endpoint](names/names-cloned-host.md)
- [Five kinds of DNS query got a wrong response code](names/names-dns-wrong-rcodes.md)
- [The documented rolling restart kept a dead host in DNS for a minute](names/names-fast-rolling-restart-keeps-dead-host.md)
- [A flood of absent names evicted records in use](names/names-flood-evicts-used-names.md)
- [An idle resolver kept reporting an old absence](names/names-idle-stale-absence.md)
- [A service was NXDOMAIN above a name that resolved](names/names-nxdomain-above-instance.md)
- [A dead host stayed in DNS for 42 s after an outage](names/names-outage-keeps-dead-host.md)
- [Behind a relay, a new resolver refused after 5.7 s](names/names-relay-slow-refusal.md)
- [A removed service returned to DNS when its cut-off host reconnected](names/names-removed-service-rejoins.md)
- [A replayed heartbeat kept a dead host for over 30 s](names/names-replayed-heartbeat.md)
- [A rolling restart kept a dead host in DNS](names/names-restarts-keep-dead-host.md)
- [Sender IDs broke reboots, recoveries and paused programs](names/names-sender-regressions.md)
- [Two senders with one host key kept each other's dead endpoints in DNS](names/names-shared-host-heartbeats.md)
- [The SRV subset of a large service hid an address family](names/names-srv-subset-hides-family.md)
- [A stale lookup combined two heads, and denied a name that exists under both](names/names-stale-answer-mixes-heads.md)
- [A stale DNS query was refused only after the client had given up](names/names-stale-refusal-takes-seven-seconds.md)
- [An SRV target in the stale zone exceeded 255 bytes](names/names-stale-srv-too-long.md)
- [A lookup of two absent records never ended](names/names-two-step-lookup-livelock.md)
- [A restart lost a pending withdrawal](names/names-withdrawal-forgotten.md)
- [A host stayed with a relay that dropped its heartbeats](names/pending-sync-ends-a-demotion.md)
- [Two refusals make a resolver stale at the start of a load](names/refusals-end-a-slow-sync.md)
- [One host's refused requests made idle replicas grant dials as in a backlog](names/refused-requests-count-as-backlog.md)
- [The loss of a region saturates the relays of the others (open)](names/region-loss-saturates-relays.md)
- [A relay gave a host one share for each key that it had just retired](names/relay-admits-retired-keys.md)
- [Any key could make a relay back off from all replicas](names/relay-charges-replicas-for-a-hosts-call.md)
- [A relay's state file and a replica's pid file were written only once](names/relay-state-file-not-restored.md)
- [A CRL above 16 MiB crashed the relays](names/relays-long-crl-crashes-relays.md)
- [A mirror that reached only relays never refilled](names/relays-mirror-cannot-refill-from-relays.md)
- [Faulty relays extended an outage of lookups](names/relays-outage-extended-by-relays.md)
- [Without UDP, a pause of 15 s marked live hosts](names/relays-pause-marks-without-udp.md)
- [Without a quorum, a host with relays got no stale answers](names/relays-prevent-stale-reads.md)
- [Silent relays kept a resolver from the replicas after an outage](names/relays-prolong-an-outage.md)
- [Slow relays made agents refuse first lookups](names/relays-slow-relays-refuse-first-lookups.md)
- [A resolver that had left its relays refused lookups although they worked again](names/resolver-stays-with-failing-replicas.md)
- [A resolver's restart added load to a slow server](names/restart-loads-slow-server.md)
- [A small request of a run kept the whole frame alive](names/run-keeps-its-frame-alive.md)
- [Silent replicas kept a host with dead relays and no UDP from a stale CRL](names/silent-replicas-prevent-stale-crl.md)
- [A slow round of a relay made all its hosts evict their names](names/slow-round-evicts-names.md)
- [A stale answer returns to an inherited record](names/stale-answer-returns-to-inherited-record.md)
- [A stale DNS query waited for a sync that had timed out](names/stale-lookup-waits-for-timed-out-sync.md)
- [A starting or busy replica left dial probes unanswered](names/unanswered-dial-probes.md)
- [A new stale watch aborted every sync that took over 3 s](names/watches-stale-watch-aborts-slow-syncs.md)
- [Stale watches got ErrNotFresh when the quorum returned](names/watches-stale-watch-refused-after-outage.md)
- [SRV, tag and alias names of withdrawn endpoints gave NXDOMAIN](names/withdrawn-name-is-nxdomain.md)

## Membership and replica keys

- [A crashed pending member counted as healthy for seconds](membership/crashed-pending-member-counts-as-healthy.md)
- [A pending member that had lost its ceremony seed stalled the change for good](membership/keys-pending-member-lost-seed.md)
- [`member rotate` was lost if an earlier rotation request committed after it](membership/keys-rotation-missed.md)
- [A member learned of its own rotation 3 s late](membership/late-announcement-delays-chain-fetch.md)
- [While the log's time stood still, a membership activated without its new members](membership/logtime-activates-without-new-members.md)
- [A membership activated although its new members were down](membership/loop-activates-without-new-members.md)
- [A host did not use its configured address while the stored ones were silent](membership/loop-configured-address-unused.md)
- [A delayed acknowledgement activated a membership without a quorum](membership/loop-delayed-acknowledgement.md)
- [A second `member rotate` did not replace a pending key that had leaked](membership/loop-leaked-next-key.md)
- [A membership change removed the only holders of part of the log](membership/loop-log-lost-while-down.md)
- [A replica that missed its peers' moves and rotations never returned](membership/loop-moved-and-rotated.md)
- [The margin ignored links that were down in one direction](membership/loop-one-way-link-margin.md)
- [/readyz was 200 on a replica that no peer heard](membership/loop-readyz-unheard.md)
- [/metrics answered 500 while a member was replaced under its name](membership/loop-same-name-replacement.md)
- [Status reported a dead cluster after all members were replaced](membership/loop-status-after-replacement.md)
- [Lowering the lifetime and the retention together pruned the entries of valid certificates](membership/loop-valid-certificate-pruned.md)
- [Over slow links a membership never activated](membership/members-slow-links-never-activate.md)
- [A membership activated while a new member lacked bundles](membership/new-member-skips-bundles.md)
- [A restore of only some data directories stalled after moves](membership/operator-empty-member-ignores-stored-addresses.md)
- [A new member rotated its key together with another](membership/upgrade-replaced-member-shares-rotation-phase.md)

## Roots, shares and CRLs

- [Open: one absent member blocks the first boot, a resharing and a root rotation](roots/absent-member-blocks-ceremonies.md)
- [A backfilling replica tried to sign the CRL at every commit](roots/backfill-repeats-crl-signature.md)
- [A liar could deliver a CRL or a certificate that OpenSSL cannot read](roots/bytes-after-the-signature.md)
- [A replica's distribution point served a replaced CRL, or none for 30 s](roots/distribution-point-serves-replaced-crl.md)
- [Workloads trusted the company's CA above an RSA root](roots/grants-company-crl-extends-rsa-trust.md)
- [Valid admin requests crashed every replica, again at each start](roots/grants-key-state-overflow-crashes-replicas.md)
- [Adding a retired RSA dealing again revived its revoked certificates](roots/grants-readded-dealing-revives-revoked.md)
- [One host keeps a new root pending](roots/host-postpones-a-root.md)
- [A CRL expired before the certificate that came with it was renewed](roots/known-crl-expires-between-renewals.md)
- [A member that rotated its key while behind lost its share of an RSA root](roots/lagging-rotation-loses-rsa-share.md)
- [Two liars could make a correct replica serve a replaced CRL](roots/liars-confirm-replaced-crl.md)
- [Two liars held the download of a long CRL without a bound](roots/liars-hold-crl-download.md)
- [`septet crl` needed a key](roots/operator-crl-needs-key.md)
- [An older CRL of an extra root replaced a newer one](roots/reports-extra-root-crl-rollback.md)
- [A restarted replica served a CRL that lacked a revocation](roots/restarted-replica-serves-old-crl.md)
- [`root add --crl` exited with 4 for an unknown key](roots/root-add-unknown-key.md)
- [Concurrent `root add` commands could restore an older CRL](roots/roots-concurrent-add-restores-older-crl.md)
- [An instance kept its certificate if the retired root had left the bundle](roots/roots-evicted-root-never-renews.md)
- [An extra root's subject stopped every instance with a truststore.p12](roots/roots-extra-root-name-stops-deliveries.md)
- [The manual's Java client trusted only the first root](roots/roots-java-sample-trusts-one-root.md)
- [A mirror that had the retirement of a root could not restore the cluster](roots/roots-mirror-with-retirement-cannot-restore.md)
- [The MongoDB recipe never reloaded after its host had missed a pending root](roots/roots-mongodb-never-reloads-after-absence.md)
- [After an outage a new certificate came with a CRL that expired before its renewal](roots/roots-old-crl-with-new-certificate.md)
- [A recovery makes workloads trust a retired root again](roots/roots-recovery-trusts-retired-root.md)
- [A revoked workload got no CRL after its agent had restarted](roots/roots-revoked-caller-gets-no-bundle.md)
- [Replicas that restarted without a quorum served neither a CRL nor the roots](roots/roots-stale-crl-lost-at-restart.md)
- [Raising the state version retires the active root](roots/roots-state-version-retires-active-root.md)
- [A restarted Go identity preferred the initial bundle to that of its stored credential](roots/roots-stored-bundle-ignored.md)
- [RSA requests made a replica busy, which halved its RSA signers](roots/rsa-backlog-counts-as-load.md)
- [Two liars could take most of the RSA signers' time](roots/rsa-liars-take-the-signers-time.md)
- [An unenrolled key could occupy the RSA signers with old CRLs](roots/rsa-old-lists-starve-certificates.md)
- [The agent reported an outdated RSA CRL as current](roots/rsa-outdated-list-reported-current.md)
- [An unenrolled key could fill the RSA backlog with replays](roots/rsa-replays-fill-the-backlog.md)
- [Calls for a root that cannot sign blocked the CRL of another](roots/rsa-waiters-block-cached-signature.md)
- [A serial number left the CRL before a list had carried it past its expiry](roots/serial-leaves-crl-early.md)
- [A stream of revocations could keep hosts from the CRL of an RSA root](roots/served-list-gets-no-rsa-signature.md)
- [Retired host keys and replayed tickets got shares of a replica](roots/shares-of-retired-keys.md)
- [A lying backup made a correct leader add about 400 seals a second](roots/signing-backup-adds-seals.md)
- [A committed certificate request got "no quorum" once its root was retired](roots/signing-resubmit-retired-root.md)
- [A long CRL never crossed a slow link, and one above 16 MiB no link](roots/slow-link-never-gets-crl.md)
- [Calls for the next CRL could block the loop of a relay or a replica](roots/waiting-calls-block-the-loop.md)

## Storage

- [A damaged copy of the epoch chain stayed damaged](storage/chain-copy-is-not-repaired.md)
- [One unreadable block of a tile file stopped every start](storage/core-bad-sector-crash-loop.md)
- [Three errors of the log listener could be cached](storage/core-cacheable-errors.md)
- [A confirmed revocation stayed above every checkpoint once the quorum was lost](storage/core-checkpoint-omits-committed.md)
- [`/checkpoint` shrank after a restart](storage/core-checkpoint-reverts-after-restart.md)
- [Five replicas with a damaged chain exited](storage/core-damaged-chain.md)
- [`/checkpoint` blocked and then failed when the disk filled](storage/core-full-disk-checkpoint-stall.md)
- [A replica on a full disk exited at its pid file](storage/core-full-disk-pid-file.md)
- [A replica that had restarted on the mount point wrote into two directories](storage/core-late-volume-after-restart.md)
- [Status said NO QUORUM while writes used the configured addresses](storage/core-moved-addresses.md)
- [Data directories restored from a backup forked the log](storage/core-restored-data-forks-log.md)
- [The scrub read the page cache instead of the device](storage/core-scrub-reads-page-cache.md)
- [An unreadable WAL, journal, checkpoint or genesis hash stopped every start](storage/core-unreadable-file-blocks-start.md)
- [Damage to the last block of the WAL silently dropped votes](storage/core-wal-tail-damage.md)
- [A shorter retention did not free a replica whose disk was full](storage/core5-full-replica-never-prunes.md)
- [Audits and mirrors failed on a cluster of more than 48 epochs](storage/core7-chain-ends-after-48-epochs.md)
- [An idle replica kept a damaged `served-head`](storage/damaged-served-head-kept.md)
- [A checkpoint that was first read on a full disk shrank after a restart](storage/disks-first-checkpoint-read-on-full-disk.md)
- [On a full disk, a replica served nothing after its second restart](storage/disks-full-disk-restart-serves-nothing.md)
- [With all disks full, reads that need no quorum were refused](storage/disks-full-disks-refuse-stale-reads.md)
- [A source that went down during `log mirror` destroyed `snapshot.first`](storage/disks-mirror-outage-replaces-first-snapshot.md)
- [`log mirror --repair` overwrote an intact `<bundle>.last` with a damaged file](storage/disks-mirror-repair-overwrites-last-bundle.md)
- [Replicas signed while they could not write their size marks](storage/disks-read-only-keys-hide-rollback.md)
- [After a move to late volumes, the next boot with late volumes halted the cluster](storage/disks-second-late-mount-halts.md)
- [A WAL from before the last compaction voted as a current one](storage/disks-wal-from-before-compaction.md)
- [Replicas of 17dd522 could open upgraded data, and connect to upgraded peers](storage/downgrade-not-refused.md)
- [After a crash of all replicas, `/checkpoint` omitted a confirmed revocation](storage/followup-checkpoint-omits-reply-after-crash.md)
- [A registration succeeded that no checkpoint covered](storage/followup-reply-precedes-checkpoint.md)
- [A batch with more than 3 MiB of entries could not be fetched](storage/long-batch-cannot-be-fetched.md)
- [A power loss hid a rollback of the last second's votes](storage/power-loss-hides-a-rollback-of-votes.md)
- [One liar made the correct members prune retained entries after a recovery](storage/pruning-liar-deletes-retained-entries.md)
- [The auditor and the snapshot repair ignored a raised retention](storage/raised-retention-is-ignored.md)
- [A read-only replica served a branch that a recovery had dropped](storage/read-only-replica-serves-a-dropped-branch.md)
- [A released instance takes memory for the whole certificate lifetime](storage/released-lease-outlasts-its-certificates.md)
- [`log mirror --repair` kept a damaged page of the epoch chain](storage/repair-keeps-damaged-chain-page.md)
- [A log with a revoked host and an older token did not replay](storage/replay-drops-barring-tombstone.md)
- [A restart replayed the withdrawal of a whole fleet](storage/restart-replays-a-whole-withdrawal.md)
- [A restore made replicas report a damaged chain](storage/restore-reports-a-damaged-chain.md)
- [A lowered retention made replicas download one snapshot in a loop](storage/retention-lowered-refetches-snapshot.md)
- [A snapshot that did not fit could stop the replica](storage/snapshot-takes-the-space-of-an-append.md)
- [A steady load stopped every scrub, and the replacement of a member](storage/steady-load-stops-repairs.md)
- [A throttled job delayed the stop of a replica, and its appends](storage/throttle-delays-stop-and-append.md)

## Tests and checkers

- [A chaos run reported a revocation that no client had made](testing/chaos-omits-last-revocation.md)
- [A chaos test failed once after about 180 s, with a key rotation as its last output](testing/chaos-run-ends-after-rotation.md)
- [The chaos run counted a signed loss as a violation when a survivor lagged](testing/chaos-survivors-lag-at-the-loss.md)
- [The history checker refused the revocation of a carried certificate](testing/checker-carried-certificate-revoked.md)
- [The history checker let an unapplied recovery revoke kept certificates](testing/checker-unapplied-recovery-excuses-revocation.md)
- [Tests and checkers that were loosened after 846c52b0](testing/loosened-tests-restored.md)
- [The history checker accepted every name root after a backlog](testing/name-roots-after-a-backlog.md)
- [A new member lacked a bundle right after its activation](testing/new-member-skips-a-bundle-after-its-acknowledgement.md)
- [State version 4 removed or renamed 240 tests](testing/replaced-tests-of-version-4.md)
- [Seeded bugs that passed their named tests](testing/seeded-bugs-survive.md)
- [Tests that could be skipped silently in CI](testing/silent-test-skips.md)
- [Three failing seeds that were blamed on the simulator](testing/simulator-wrong-seeds.md)
- [`septet-fleet sites` failed with both `--bandwidth` and `--dir`](testing/sites-fails-with-bandwidth-and-dir.md)
- [A test of the agent could not bind its status port](testing/test-status-port-in-use.md)
- [A test of the agent lost its status port while the agent started](testing/test-status-port-unreserved.md)
- [A test of the agent waited for the write of an instance that had been replaced](testing/test-waits-for-replaced-instance.md)
- [A test of the ACME server failed in its cleanup](testing/test-write-outlives-acme-fixture.md)
- [Fault tests that were changed after they failed](testing/weakened-fault-tests.md)

## Workload API, ACME and stock servers

- [ACME's errors differed from RFC 8555, and its URLs were wrong behind a proxy](connectors/acme-errors-and-proxied-urls.md)
- [A hung state directory stops all ACME orders](connectors/acme-hung-account-directory.md)
- [An ACME certificate ignored its instance's lifetime](connectors/acme-ignores-lifetime.md)
- [No ACME client can register while the state directory is very slow](connectors/acme-slow-disk-refuses-accounts.md)
- [A claim released the instance of a Consul registration](connectors/claim-releases-consul-registration.md)
- [One instance's ACME accounts stopped the whole agent](connectors/connectors-acme-accounts-stop-agent.md)
- [After a restart the ACME server deleted an account that was in use](connectors/connectors-acme-restart-evicts-used-account.md)
- [The agent did not restore named ports](connectors/connectors-endpoint-options-not-restored.md)
- [HAProxy ignored a reload signal while it reloaded](connectors/connectors-haproxy-ignores-second-reload.md)
- [A health check failed on a redirect with an invalid target](connectors/connectors-health-redirect.md)
- [After a join with an unknown outcome, later joins presented a retired key](connectors/connectors-join-reuses-retired-key.md)
- [A new host key stopped an agent that had refused a configuration](connectors/connectors-join-stops-agent.md)
- [lego renewed into another file than the one that the server read](connectors/connectors-lego-renews-other-file.md)
- [The MongoDB recipe could not reload an expired certificate](connectors/connectors-mongodb-never-reloads.md)
- [The MongoDB recipe stopped mongod during an outage](connectors/connectors-mongodb-recipe-stops-server.md)
- [A server that was starting missed a reload signal](connectors/connectors-reload-lost-during-start.md)
- [A restart withdrew an endpoint whose check needs a client certificate](connectors/connectors-restart-withdraws-endpoint.md)
- [A revoked instance kept its lease](connectors/connectors-revoked-instance-not-released.md)
- [`crl --allow-stale` timed out before it asked the reachable replica](connectors/connectors-stale-crl-times-out.md)
- [With a damaged state file, a restarted agent never loaded its stored credentials](connectors/connectors-state-file-drops-svid.md)
- [The agent did not restore the name of an unhealthy instance](connectors/connectors-unhealthy-endpoint-not-restored.md)
- [The Workload API withheld a valid SVID while another was being issued](connectors/connectors-workload-api-blackout.md)
- [A clone that had joined under its own name shared the original's Consul instances](connectors/consul-clone-shares-instance-ids.md)
- [A registration without `Address` kept the host's former address](connectors/consul-default-address-outlasts-change.md)
- [A restored state directory lacked the registrations of Consul's API](connectors/consul-deleted-state-loses-registrations.md)
- [Consul's API reported live instances as critical while dead members left](connectors/consul-fails-live-instances-in-transition.md)
- [A change of one route took a live Consul service out of DNS](connectors/consul-route-change-drops-service.md)
- [A host that was upgraded and moved in one restart kept its former address](connectors/consul-upgrade-keeps-former-address.md)
- [A Consul check that failed on a full disk passed again after a restart](connectors/disks-consul-failed-save-revives-instance.md)
- [Consul registrations waited for each other without a quorum](connectors/history-consul-calls-queue-without-quorum.md)
- [A restart returned a failed Consul instance to DNS](connectors/history-consul-restart-revives-failed-check.md)
- [Consul's API confirmed a registration that the cluster had not seen](connectors/listed-consul-accepts-without-quorum.md)
- [Consul's API reported the last instances of dead hosts as passing](connectors/listed-consul-passes-dead-host.md)
- [A Consul service was deregistered just after it had registered again](connectors/reports-reregistered-service-deregistered.md)
- [Consul's API returned a service name in lower case](connectors/reports-service-name-case.md)
- [Traefik gave all instances with one service ID the same status](connectors/reports-traefik-same-service-id.md)
- [Traefik's watch kept routing to a critical instance](connectors/reports-traefik-watch-misses-failures.md)
- [A restart revived a Consul check whose TTL had expired](connectors/reports-ttl-revived-by-restart.md)
- [A lagging replica's CRL replaced a command's newer one](connectors/run-gets-older-crl.md)
- [A command without a next certificate got no CRL after a restart of the agent](connectors/run-refused-claim-keeps-stale-crl.md)
- [After a revocation and a new join, a caller briefly got another default SVID](connectors/skipped-rejoin-changes-default.md)
- [A rejected instance that moves to the front blocks a caller's SVIDs after a restart in an outage](connectors/skipped-reorder-blocks-svids.md)
- [A stale entry in skipped-instances.json changed a caller's default SVID](connectors/skipped-stale-entry-changes-default.md)
- [A revocation changed the default SVID of an instance that a reload had added](connectors/svid-added-instance-changes-default.md)
- [A timeout after a Conflict made a Go program send its agent's heartbeats](connectors/svid-conflict-timeout-keeps-dead-agent.md)
- [A corrected rejection let a later revocation change the default SVID](connectors/svid-earlier-rejection-changes-default.md)
- [A Conflict that ended between two requests made an endpoint follow the agent](connectors/svid-ended-conflict-drops-sender.md)
- [After a restart without a quorum, a revoked first instance blocked the caller's other SVIDs](connectors/svid-restart-forgets-rejection.md)
- [The Workload API omitted a CRL that took a response over 4 MiB](connectors/workload-api-omits-long-crl.md)
- [An instance without files took its roots from an old state file](connectors/workload-api-stale-roots.md)
