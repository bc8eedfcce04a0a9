package state

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// certificatesPerPage bounds the certificates in one record, and so the cost of an Issue.
const certificatesPerPage = 16

// An instance record is a lease while Host is set, and a tombstone afterwards.
type instance struct {
	Name schema.InstanceName
	Host string
	// Address is that of the endpoint, if there is one, so a renewal does not read the name trie.
	Address string
	// Revoked blocks every host request but its holder's removals, and keeps the tombstone while LastHost is enrolled or unknown.
	Revoked  bool
	Sequence uint64
	// LeaseEnd and TombstoneEnd are in log age. A tombstone keeps LeaseEnd while it has certificates.
	LeaseEnd, TombstoneEnd time.Duration
	// LatestRequest is the key of the latest host request, which gets a record of its own only
	// when another follows before it expires. That saves a trie leaf per renewal.
	LatestRequest trie.Key
	LatestIndex   int64
	// Certificates holds the latest certificates that may be valid. Earlier ones are in pages.
	Certificates []issuedCertificate
	instanceExtension

	// key and storedDeadline, the deadline of the record as it was loaded, are not encoded.
	key            trie.Key
	storedDeadline time.Duration
}

// instanceExtension holds the fields of state version 2.
type instanceExtension struct {
	// LastHost is, in a tombstone, the author of the latest host request.
	LastHost string
	// ReleaseIndex is the log index of the latest Release, or 0. Earlier certificates belong to earlier leases.
	ReleaseIndex int64
	// Options are those of the endpoint, and may be nil. IsHostDown is set if it is monitored and its sender is marked down.
	Options    *schema.EndpointOptions
	IsHostDown bool
	// Standbys need state version 3.
	Standbys standbyList
}

func (i *instance) Wire(c *wire.Codec) {
	i.Name.Wire(c)
	c.String(&i.Host, schema.MaxLabelLength)
	c.String(&i.Address, schema.MaxAddressLength)
	c.Bool(&i.Revoked)
	wire.Uint64(c, &i.Sequence)
	schema.WireDuration(c, &i.LeaseEnd)
	schema.WireDuration(c, &i.TombstoneEnd)
	c.Fixed(i.LatestRequest[:])
	wire.Int64(c, &i.LatestIndex)
	wire.List(c, &i.Certificates, certificatesPerPage)
	wire.Extension(c, &i.instanceExtension, func(c *wire.Codec, e *instanceExtension) {
		c.String(&e.LastHost, schema.MaxLabelLength)
		wire.Int64(c, &e.ReleaseIndex)
		wire.Optional(c, &e.Options)
		c.Bool(&e.IsHostDown)
		wire.Extension(c, &e.Standbys, wireStandbyList)
	})
}

func (i *instance) getDeadline() time.Duration {
	switch {
	case i.Host != "":
		return i.LeaseEnd
	case i.Revoked && i.LastHost == "":
		return noDeadline
	default:
		return max(i.TombstoneEnd, i.LeaseEnd)
	}
}

// An issuedCertificate is what revocation needs to know about a certificate.
type issuedCertificate struct {
	Index    int64
	NotAfter schema.Timestamp
	// EndAge is the log age by which the certificate has expired, whatever the clocks have done.
	EndAge time.Duration
}

func (i *issuedCertificate) Wire(c *wire.Codec) {
	wire.Int64(c, &i.Index)
	i.NotAfter.Wire(c)
	schema.WireDuration(c, &i.EndAge)
}

// A certificatePage holds earlier certificates of an instance that is issued many per lifetime, or those
// that a host has released.
type certificatePage struct {
	Certificates []issuedCertificate
	// Service is that of the released instance, from state version 3 on.
	Service string
}

func (p *certificatePage) Wire(c *wire.Codec) {
	wire.List(c, &p.Certificates, certificatesPerPage)
	wire.Extension(c, &p.Service, func(c *wire.Codec, service *string) { c.String(service, schema.MaxLabelLength) })
}

func (p *certificatePage) getDeadline() (deadline time.Duration) {
	for _, certificate := range p.Certificates {
		extendAge(&deadline, certificate.EndAge)
	}
	return deadline
}

func makeInstanceKey(name schema.InstanceName) trie.Key {
	var buffer [2*schema.MaxLabelLength + 1]byte
	return kindInstance.hashKey(append(append(append(buffer[:0], name.Service...), '/'), name.Instance...))
}

// makePagePrefix returns the first 24 bytes of the keys of the pages of the instance or host with key. The
// index of a page's first certificate follows.
func makePagePrefix(key trie.Key) []byte {
	key[0] = byte(kindCertificatePage)
	return key[:24]
}

// loadInstance returns the record of name, or a new one if found is false.
func loadInstance(records recordSource, name schema.InstanceName) (record *instance, found bool) {
	key := makeInstanceKey(name)
	if value, found := records.Get(key); found {
		return decodeInstance(key, value), true
	}
	return &instance{Name: name, key: key, storedDeadline: noDeadline}, false
}

func decodeInstance(key trie.Key, value []byte) *instance {
	record := decodeRecord[instance](value)
	record.key, record.storedDeadline = key, record.getDeadline()
	return record
}

// loadTargetInstance returns the instance that a host's request is about, or nil for other requests.
func loadTargetInstance(records recordSource, request *VerifiedRequest) (target *instance) {
	if name := getTargetName(request); name != nil {
		target, _ = loadInstance(records, *name)
	}
	return target
}

func (t *transaction) storeInstance(record *instance) {
	t.storeRecord(record.key, record)
	if deadline := record.getDeadline(); deadline < record.storedDeadline {
		t.indexes.addTimer(deadline, record.key)
	}
}

// planLease plans an Issue or a Register. Address may be empty, and options nil.
func (t *transaction) planLease(request *VerifiedRequest, target *instance, address string, options *schema.EndpointOptions) (effect, *schema.Refusal) {
	if options != nil && !t.rules.HasEndpointOptions {
		return nil, schema.Refuse(schema.Conflict, "endpoint options need state version 2, and the cluster has version 1")
	}
	host, grant, refusal := t.loadAuthorHost(request)
	if refusal != nil {
		return nil, refusal
	}
	changesEndpoint := address != "" && (address != target.Address || !options.Equal(target.Options))
	standbys := t.chooseStandbys(target, host, address, options)
	refusal = cmp.Or(checkNoApprovals(request), grant.checkName(host, target.Name), grant.checkAddress(address), grant.checkAliases(options),
		t.checkInstance(request, target, host, changesEndpoint), host.checkSenderLimit(target, options, standbys))
	if refusal == nil && target.Host == "" && host.InstanceCount >= grant.MaxInstances {
		refusal = schema.Refuse(schema.Conflict, "host %s holds %d instances, and group %s allows %d", host.Name, host.InstanceCount, host.Group, grant.MaxInstances)
	}
	issue, isIssue := request.Operation.(*schema.Issue)
	if isIssue {
		refusal = cmp.Or(refusal, t.checkTerms(issue, host), t.chargeSurplusCertificate(host, grant, target))
	}
	refusal = cmp.Or(refusal, t.chargeHost(host, grant))
	if refusal != nil {
		return nil, refusal
	}
	return func() {
		if target.Host == "" {
			target.Host, target.LastHost = host.Name, ""
			host.InstanceCount++
			t.indexes.addOwnership(host.Name, target.key)
		}
		endAge := t.seal.Age + t.cluster.Parameters.CertificateLifetime
		extendAge(&target.LeaseEnd, endAge)
		if isIssue {
			t.chooseTerms(issue, host, grant)
			t.addCertificate(target, issuedCertificate{t.getNextIndex(), t.makeIssuance().NotAfter, endAge})
		}
		if changesEndpoint || address != "" && standbys != target.Standbys {
			t.setEndpoint(target, host, address, options, standbys)
		} else if address == "" && target.Address != "" && t.rules.EndsAuthorityWithGrant && cmp.Or(grant.checkAddress(target.Address), grant.checkAliases(target.Options)) != nil {
			t.setEndpoint(target, host, "", nil, standbyList{}) // or the extended lease would outlast its grant
		}
		t.recordInstanceRequest(request, target)
		if id := options.Get().Sender; id != 0 {
			t.recordSenderRequest(request, host, id, options.IsMonitored)
		} else if options.Get().IsMonitored {
			t.monitorHost(request, host)
		}
		t.storeHost(host)
	}, nil
}

// planDeregister leaves a tombstone even for an unknown instance, whose Register may be delayed.
func (t *transaction) planDeregister(request *VerifiedRequest, target *instance) (effect, *schema.Refusal) {
	if t.rules.HasRelease && t.isOperatorRequest(request) {
		return func() {
			t.withdrawEndpoint(target)
			t.recordInstanceRequest(request, target)
		}, t.checkOperatorRemoval(request, target)
	}
	host, grant, refusal := t.loadAuthorHost(request)
	if refusal != nil {
		return nil, refusal
	}
	if target.Host != host.Name { // a host may withdraw its own endpoint after losing the grant
		refusal = grant.checkName(host, target.Name)
	}
	refusal = cmp.Or(checkNoApprovals(request), refusal, t.checkRemoval(request, target, host, target.Address != ""), t.chargeHost(host, grant))
	if refusal != nil {
		return nil, refusal
	}
	return func() {
		if target.Host == "" && t.rules.ExpiresHosts {
			target.LastHost = host.Name
		}
		t.storeHost(host)
		t.withdrawEndpoint(target)
		t.recordInstanceRequest(request, target)
	}, nil
}

// checkInstance lets only an author who has seen the instance's latest entry change its endpoint. Sequence
// numbers alone do not order the requests of two processes, so a withheld one could undo a later one.
func (t *transaction) checkInstance(request *VerifiedRequest, target *instance, host *host, changesEndpoint bool) *schema.Refusal {
	switch {
	case target.Revoked:
		return schema.Refuse(schema.Unauthorized, "instance %s is revoked: use another instance ID", target.Name)
	case target.Host != "" && target.Host != host.Name:
		return schema.Refuse(schema.Conflict, "instance %s belongs to host %s until its lease lapses at log age %v", target.Name, target.Host, target.LeaseEnd)
	case changesEndpoint && t.rules.SequencesByLogSize:
		return checkSequence(request, computeMaxSequenceBefore(target.LatestIndex), "instance", &target.Name)
	default:
		return checkSequence(request, target.Sequence, "instance", &target.Name)
	}
}

// checkRemoval is checkInstance for a Deregister or a Release, which the holder of a revoked instance may still make.
func (t *transaction) checkRemoval(request *VerifiedRequest, target *instance, host *host, changesEndpoint bool) *schema.Refusal {
	checked := *target
	checked.Revoked = target.Revoked && (target.Host != host.Name || !t.rules.RemovesRevokedInstances)
	return t.checkInstance(request, &checked, host, changesEndpoint)
}

// recordInstanceRequest makes request the latest on target, and stores target.
func (t *transaction) recordInstanceRequest(request *VerifiedRequest, target *instance) {
	if target.LatestIndex != 0 && getKeyNumber(target.LatestRequest) >= t.seal.Age.Milliseconds() {
		t.storeRecord(target.LatestRequest, &committedRequest{target.LatestIndex})
	}
	target.LatestRequest, target.LatestIndex = makeRequestKey(request), t.getNextIndex()
	// The requests that the sequence number blocks have seen no later age than this batch's, so all
	// of them expire within MaxValidity. The admins' own request may be retried for longer.
	target.Sequence, target.TombstoneEnd = max(target.Sequence, request.Sequence), max(target.TombstoneEnd, t.seal.Age+schema.MaxValidity, request.Expiry)
	t.storeInstance(target)
}

func (t *transaction) addCertificate(target *instance, certificate issuedCertificate) {
	target.Certificates = slices.DeleteFunc(target.Certificates, func(c issuedCertificate) bool { return c.EndAge < t.seal.Age })
	if len(target.Certificates) == certificatesPerPage {
		movedCount := certificatesPerPage - unchargedCertificates // chargeSurplusCertificate reads no page
		if !t.rules.BoundsCertificatesPerHost {
			movedCount = certificatesPerPage
		}
		t.storeCertificatePage(target.key, &certificatePage{Certificates: target.Certificates[:movedCount]})
		target.Certificates = target.Certificates[movedCount:]
	}
	target.Certificates = append(target.Certificates, certificate)
}

// storeCertificatePage adds a page to the instance or host with ownerKey.
func (t *transaction) storeCertificatePage(ownerKey trie.Key, page *certificatePage) {
	key := trie.Key(binary.BigEndian.AppendUint64(makePagePrefix(ownerKey), uint64(page.Certificates[0].Index)))
	t.storeRecord(key, page)
	t.indexes.addTimer(page.getDeadline(), key)
}

func (t *transaction) listCertificatePages(ownerKey trie.Key) (pages []*certificatePage) {
	for _, value := range t.records.Scan(trie.BytePrefix(makePagePrefix(ownerKey))) {
		pages = append(pages, decodeRecord[certificatePage](value))
	}
	return pages
}

func (t *transaction) listPagedCertificates(ownerKey trie.Key) (certificates []issuedCertificate) {
	for _, page := range t.listCertificatePages(ownerKey) {
		certificates = append(certificates, page.Certificates...)
	}
	return certificates
}

// listCertificates returns the certificates of target that may be valid, oldest first.
func (t *transaction) listCertificates(target *instance) []issuedCertificate {
	return append(t.listPagedCertificates(target.key), target.Certificates...)
}

// endLease ends a lease, if there is one, and stores the tombstone. The lease's certificates have
// expired, or have been revoked or released.
func (t *transaction) endLease(target *instance) {
	if target.Host != "" {
		host, _ := loadHost(t.records, target.Host)
		host.InstanceCount--
		t.storeHost(host)
		t.indexes.removeOwnership(target.Host)
		if t.rules.ExpiresHosts {
			target.LastHost = target.Host
		}
		t.withdrawEndpoint(target)
	}
	target.Host, target.Certificates = "", slices.DeleteFunc(target.Certificates, target.belongsToLease)
	if target.ReleaseIndex == 0 {
		target.LeaseEnd = 0
	}
	t.storeInstance(target)
}
