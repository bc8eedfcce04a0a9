package state

import (
	"fmt"
	"reflect"
	"strconv"
)

// Rules says which rules of the state machine a state version has. The tag `since` of a field is the first version
// with that rule, and `until`, if there is one, the first later version without it.
//
// A stored log replays under the rules of its own version, so the rows of a released version never change. Execution
// tests a rule, and never the number of a version. See journal/rules-table.md.
type Rules struct {
	// Grants may name aliases, relays, an absence limit and a subject.
	HasAliases        bool `since:"2"`
	HasRelays         bool `since:"2"`
	HasExtendedGrants bool `since:"2"`
	// An endpoint may have options, and a large service has the leaves that a resolver needs to sample it.
	HasEndpointOptions   bool `since:"2"`
	SamplesLargeServices bool `since:"2"`
	// Hosts and operators may release an instance, and operators may deregister one.
	HasRelease bool `since:"2"`
	// The certificate requests of one author may share a signature.
	HasSharedSignatures bool `since:"2"`
	// The state records each host's last request. Absent hosts and tombstones expire.
	ExpiresHosts bool `since:"2"`
	// A group that is created again inherits neither hosts nor tokens, and records the operator that set it.
	TracksGroupGenerations bool `since:"2"`
	// A token records its author, and a host the token of its enrolment.
	TracksTokenSources bool `since:"2"`
	// An endpoint ends with the grant of its address, and an operator revokes only leases in its scope.
	EndsAuthorityWithGrant bool `since:"2"`
	// A change supersedes every request whose author has not seen its entry.
	SequencesByLogSize bool `since:"2"`
	// A host has a quota of unexpired certificates, and one of key rotations.
	BoundsCertificatesPerHost bool `since:"2"`
	LimitsHostRotations       bool `since:"2"`
	// Only the rotations that neither the schedule nor the admins demand draw on a member's quota.
	LimitsUnscheduledRotations bool `since:"2"`
	// A member may start a resharing without the admins.
	MembersRequestResharing bool `since:"2"`
	// One membership change may remove as many members as a quorum can lack.
	RemovesAllSpareMembers bool `since:"2"`
	// The admins may change the roots, and a certificate entry has terms.
	RotatesRoots bool `since:"2"`
	// The name trie has the index of the latest CRL.
	AnnouncesRevocationLists bool `since:"2"`
	// A revocation is dated at the start of the first CRL that lists it.
	BackdatesRevocations bool `since:"2"`

	// A host's revocation bars every token that it has presented, or that precedes it.
	TracksHostTokens bool `since:"3"`
	// A token or group of state version 1, which did not record the author, conveys no new authority.
	DistrustsUnknownAuthors bool `since:"3"`
	// The key of a join token cannot be registered in another role, and no expired key can be registered again.
	ReservesTokenKeys    bool `since:"3"`
	KeepsKeyFingerprints bool `since:"3"`
	// An endpoint follows the heartbeats of the process that has registered it.
	HasSenders bool `since:"3"`
	// The holder of a revoked instance may still deregister or release it.
	RemovesRevokedInstances bool `since:"3"`
	// A released certificate records its service, so that only an operator with that scope revokes it.
	ScopesReleasedCertificates bool `since:"3"`
	// The retention cannot fall below the remaining lifetime of a certificate.
	RetainsValidCertificates bool `since:"3"`
	// A CRL is renewed after a quarter of its lifetime.
	RenewsRevocationListEarly bool `since:"3"`
	// Unless the genesis has state version 1, a host that does not accept terms cannot postpone a new root.
	IgnoresHostsWithoutTerms bool `since:"3"`
	// An activation or a required rotation supersedes the earlier requests about that member.
	SequencesMemberRequests bool `since:"3"`
	// The members rotate their signing keys at different times of the interval.
	StaggersKeyRotations bool `since:"3"`
	// All members of a pending membership must acknowledge it within one window, and each may request a resharing.
	BoundsActivationRounds         bool `since:"3"`
	PendingMembersRequestResharing bool `since:"3"`
	// A batch examines a bounded number of one member's requests whose refusal needs curve operations.
	BoundsExpensiveRefusals bool `since:"3"`
	// After an admin recovery, the members log the loss and vote on what the dropped branch had changed.
	TalliesLosses bool `since:"3" until:"4"`

	// A host that does not accept terms cannot postpone a new root, whatever the genesis. Its program would be refused.
	RefusesOutdatedPrograms bool `since:"4"`

	// State version 4: recovery and roots.
	// The cluster record has the range of the latest loss, which a recovery entry sets.
	RecoversByLink bool `since:"4"`
	// The admins may retire every root at once.
	ReplacesRoots bool `since:"4"`
	// The admins may add RSA roots. A root and a grant may allow IP addresses and DNS names outside the domain.
	HasRSARoots   bool `since:"4"`
	HasExtraNames bool `since:"4"`

	// State version 4: hosts and endpoints.

	// A registration belongs to an incarnation, no endpoint gains a sender, and the instance of a host that is down can move.
	HasIncarnations bool `since:"4"`
	// The named ports of a large service, and a large alias, have a section for each datacenter.
	HasLocalPortsAndAliases bool `since:"4"`
	// A service may have a namespace, and a leaf key may be on P-521.
	HasNamespaces bool `since:"4"`
	CertifiesP521 bool `since:"4"`
	// An endpoint may have tags and metadata.
	HasLabels bool `since:"4"`
	// A request, a grant or a host's many releases may shorten a certificate, which counts toward the allowance only until it expires.
	HasShorterLifetimes bool `since:"4"`
	// A grant may be schema.EmptyGrant.
	HasEmptyGrants bool `since:"4"`
	// The released certificates of a host share pages, by the age at which they expire.
	SharesReleasedPages bool `since:"4"`

	// State version 5: revocation and lifetimes.

	// A move also revokes the certificates of the instance's released leases.
	MoveRevokesReleasedCertificates bool `since:"5"`
	// A certificate or a JWT lasts at least Parameters.ComputeMinLifetime, and no grant may allow less.
	HasMinLifetime bool `since:"5"`
	// A certificate stays revocable until both the age and the time have passed it, and a correction of the clocks revokes
	// those that the wrong time had passed.
	SurvivesClockCorrections bool `since:"5"`
	// An Issue may set LimitsBackdating.
	HasLimitedBackdating bool `since:"5"`

	// State version 5: grants and roots.

	// A subject has no organizational unit but the granted one.
	ReservesOrganizationalUnit bool `since:"5"`
	// An Issue without AcceptsTerms is refused if its terms would change the certificate.
	RequiresTerms bool `since:"5"`
	// The modulus of an RSA root or JWT key leaves a fingerprint, so that it is never added again.
	KeepsModulusFingerprints bool `since:"5"`
	// The chain of an RSA root may end with its own self-signed certificate. An extra root in a chain retires with the last such RSA root.
	AnchorsRSARoots bool `since:"5"`

	// State version 5: batches and outcomes.

	// An author may cancel its request, and the registration of a key supersedes the requests that it has signed before.
	CancelsRequests bool `since:"5"`

	// State version 5: recovery.

	// The control record has the extra roots, the statuses of RSA roots, the required rotations and ChangeMembership.AcceptsLogLoss.
	RecordsAdminDecisions bool `since:"5"`
	// The control record has the latest revocations and changes of grants and scopes, and a recovery repeats the lost ones.
	RepeatsLostRevocations bool `since:"5"`

	// State version 5: limits of the encoding.

	// State version 5: endpoints and claims.

	// The Release of a process, and its Deregister without KeepsInstance, keep a command's endpoint also if that process
	// has a registration without an address.
	ReleaseKeepsCommandEndpoint bool `since:"5"`
	// An Issue may set IsExclusive.
	HasExclusiveIssues bool `since:"5"`
	// The adoption of a host's only live incarnation queues no update of its endpoints.
	SkipsSoleAdoptionUpdates bool `since:"5"`
	// The queue of endpoint updates reads the registrations of a shared instance once in a batch.
	VisitsInstancesOncePerBatch bool `since:"5"`
	// The updates that follow a host's adoptions count toward its rate of openings.
	ChargesEndpointUpdates bool `since:"5"`

	// State version 5: services and their hosts.

	// An alias that has endpoints, of which none is up, has the leaf of nametrie.MakeUnavailabilityLeaf. A member of a service that is down has a nametrie.DownFlag.
	FlagsUnavailableNames bool `since:"5"`
	// A serial number leaves the CRL only after a list that starts after its expiry (RFC 5280, 3.3).
	ListsRevocationsPastExpiry bool `since:"5"`
	// A later enrolment of the name of its last host does not keep a revoked instance blocked.
	BlocksInstancesPerEnrolment bool `since:"5"`

	// State version 5: work per batch.

	// A change moves at most maxMovedEndpoints others, a batch ends a bounded number of revoked leases,
	// every budget counts leaves, and a host's rewritten leaves have their own rate.
	BoundsEndpointWork bool `since:"5"`
	// The tombstone of a released instance outlasts its certificates and not its lease, whose end no later lease inherits.
	ReleaseEndsLeaseTerm bool `since:"5"`

	// State version 5: log age.

	// A batch may have a MaxAge, and then adds less age than its time would.
	LimitsAgePerBatch bool `since:"5"`
}

// rulesByVersion has no rule at index 0, which is the version of the state before the genesis.
var rulesByVersion = buildRulesTable()

// GetRules returns the rules of a state version, or of MaxStateVersion if that is lower. The caller must not modify them.
func GetRules(version uint16) *Rules { return &rulesByVersion[min(version, MaxStateVersion)] }

// Rules returns the rules of the next batch.
func (v *View) Rules() *Rules { return GetRules(v.seal.StateVersion) }

// getRules differs from the rules of a transaction in the rest of the batch that raises the version. It decides the
// form of what that batch leaves in the state.
func (s *cluster) getRules() *Rules { return GetRules(s.Parameters.StateVersion) }

// migrateState converts the state in the batch that replaces the rules previous with next, before the parameters change.
func (t *transaction) migrateState(previous, next *Rules) {
	cluster := t.editCluster()
	t.upgradeNames(previous, next)
	if next.SequencesMemberRequests && !previous.SequencesMemberRequests { // earlier versions did not record activations
		t.supersedeMemberRequests(cluster.Replicas)
	}
	if next.TalliesLosses && !previous.TalliesLosses {
		cluster.Loss.UpgradeIndex = t.getNextIndex()
	}
	if previous.TalliesLosses && !next.TalliesLosses {
		cluster.clearLossTallies()
	}
	if next.RepeatsLostRevocations && !previous.RepeatsLostRevocations {
		t.storeRevocationHistory(&revocationHistory{FirstIndex: t.getNextIndex()})
	}
	if next.KeepsModulusFingerprints && !previous.KeepsModulusFingerprints {
		for _, key := range cluster.getRoots().RSAKeys {
			t.storeFingerprint(makeModulusKey(key.Dealing.Modulus))
		}
	}
}

func buildRulesTable() (table [MaxStateVersion + 1]Rules) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Rules]()) {
		endVersion := len(table)
		if field.Tag.Get("until") != "" {
			endVersion = parseVersionTag(&field, "until")
		}
		for version := parseVersionTag(&field, "since"); version < endVersion; version++ {
			reflect.ValueOf(&table[version]).Elem().FieldByIndex(field.Index).SetBool(true)
		}
	}
	return table
}

func parseVersionTag(field *reflect.StructField, key string) int {
	version, err := strconv.Atoi(field.Tag.Get(key))
	if err != nil || version < 1 || version > MaxStateVersion {
		panic(fmt.Sprintf("state: tag %s of rule %s is %q, expected 1 to %d", key, field.Name, field.Tag.Get(key), MaxStateVersion))
	}
	return version
}
