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
	// LeaseEnd and TombstoneEnd are in log age. The LeaseEnd of a tombstone is not before the end of its released certificates.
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
	// Options are those of the endpoint, and may be nil. IsHostDown is set if its process is marked down.
	Options    *schema.EndpointOptions
	IsHostDown bool
	instanceProcesses
}

// instanceProcesses holds the Standbys of state version 3 and the Registrations of version 4.
type instanceProcesses struct {
	Standbys      standbyList
	Registrations immutableList[registrationLease]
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
	i.instanceExtension.Wire(c)
}

func (e *instanceExtension) Wire(c *wire.Codec) {
	wire.Extension(c, e, func(c *wire.Codec, e *instanceExtension) {
		c.String(&e.LastHost, schema.MaxLabelLength)
		wire.Int64(c, &e.ReleaseIndex)
		wire.Optional(c, &e.Options)
		c.Bool(&e.IsHostDown)
		wire.Extension(c, &e.instanceProcesses, func(c *wire.Codec, e *instanceProcesses) {
			wireImmutableList(c, &e.Standbys, maxSenders+1)
			wire.Extension(c, &e.Registrations, wireRegistrationLeases)
		})
	})
}

func (i *instance) getDeadline() time.Duration {
	switch {
	case i.Host != "":
		deadline := i.LeaseEnd
		for _, lease := range i.Registrations.listElements() {
			deadline = min(deadline, lease.End)
		}
		return deadline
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
	// EndAge is the log age at which the certificate's lifetime has passed. In a page, postponeExpiry may have raised it.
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
	pageServices
}

// pageServices names the services of released certificates.
type pageServices struct {
	// Service is that of all, in state version 3. From version 4 on, Services has that of each.
	Service  string
	Services immutableList[serviceName]
}

type serviceName string

func (s *serviceName) Wire(c *wire.Codec) { c.String((*string)(s), schema.MaxServiceLength) }

// getService returns "" if the page does not record the service of the certificate at position.
func (p *certificatePage) getService(position int) string {
	if services := p.Services.listElements(); position < len(services) {
		return string(services[position])
	}
	return p.Service
}

func (p *certificatePage) Wire(c *wire.Codec) {
	wire.List(c, &p.Certificates, certificatesPerPage)
	wire.Extension(c, &p.pageServices, func(c *wire.Codec, e *pageServices) {
		c.String(&e.Service, schema.MaxServiceLength)
		wire.Extension(c, &e.Services, func(c *wire.Codec, list *immutableList[serviceName]) { wireImmutableList(c, list, certificatesPerPage) })
	})
}

func (p *certificatePage) getDeadline() (deadline time.Duration) {
	for _, certificate := range p.Certificates {
		extendAge(&deadline, certificate.EndAge)
	}
	return deadline
}

func makeInstanceKey(name schema.InstanceName) trie.Key {
	var buffer [schema.MaxServiceLength + 1 + schema.MaxLabelLength]byte
	return kindInstance.hashKey(append(append(append(buffer[:0], name.Service...), '/'), name.Instance...))
}

// makePagePrefix returns the first 24 bytes of the keys of the pages of the instance or host with key. The
// number from storeCertificatePage follows, or that of an open page.
func makePagePrefix(key trie.Key) []byte {
	key[0] = byte(kindCertificatePage)
	return key[:24]
}

func makePageKey(ownerKey trie.Key, number uint64) trie.Key {
	return trie.Key(binary.BigEndian.AppendUint64(makePagePrefix(ownerKey), number))
}

// loadInstance returns the record of name, or a new one if found is false.
func loadInstance(records recordSource, name schema.InstanceName) (record *instance, found bool) {
	record = new(instance)
	return record, record.load(records, name, makeInstanceKey(name))
}

// load overwrites i with the record of name, which has key, and reports whether that exists.
func (i *instance) load(records recordSource, name schema.InstanceName, key trie.Key) bool {
	value, found := records.Get(key)
	if found {
		i.decode(key, value)
	} else {
		*i = instance{Name: name, key: key, storedDeadline: noDeadline}
	}
	return found
}

func (i *instance) decode(key trie.Key, value []byte) {
	*i = instance{key: key}
	decodeInto(i, value)
	i.storedDeadline = i.getDeadline()
}

func decodeInstance(key trie.Key, value []byte) *instance {
	record := new(instance)
	record.decode(key, value)
	return record
}

// loadTargetInstance loads the instance that a host's request is about into target. It returns that, or nil for other requests.
func loadTargetInstance(records recordSource, request *VerifiedRequest, target *instance) *instance {
	name := getTargetName(request)
	if name == nil {
		return nil
	}
	target.load(records, *name, request.getTargetKey(name))
	return target
}

// getTargetKey takes the result of getTargetName.
func (r *VerifiedRequest) getTargetKey(name *schema.InstanceName) trie.Key {
	if r.targetKey[0] == 0 { // checkSyntax has not built r
		return makeInstanceKey(*name)
	}
	return r.targetKey
}

func (t *transaction) storeInstance(record *instance) {
	t.storeRecord(record.key, record)
	if deadline := record.getDeadline(); deadline < record.storedDeadline {
		t.indexes.addTimer(deadline, record.key)
	}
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
	target.Certificates = slices.DeleteFunc(target.Certificates, t.forgetIfExpired)
	if len(target.Certificates) == certificatesPerPage {
		movedCount := certificatesPerPage - unchargedCertificates // exceedsUnchargedCertificates reads no page
		if !t.rules.BoundsCertificatesPerHost {
			movedCount = certificatesPerPage
		}
		if t.rules.HasShorterLifetimes { // Those that expire last must stay, and those of a released lease need not.
			slices.SortStableFunc(target.Certificates, target.compareExpiries)
		}
		t.storeCertificatePage(target.key, &certificatePage{Certificates: target.Certificates[:movedCount]})
		target.Certificates = target.Certificates[movedCount:]
	}
	target.Certificates = append(target.Certificates, certificate)
}

func (i *instance) compareExpiries(a, b issuedCertificate) int {
	if i.belongsToLease(a) != i.belongsToLease(b) {
		return cmp.Compare(a.Index, b.Index)
	}
	return cmp.Compare(a.EndAge, b.EndAge)
}

// storeCertificatePage adds a page to the instance or host with ownerKey. Two shared pages can start with the
// same certificate, so from that rule on a page takes the first unused number.
func (t *transaction) storeCertificatePage(ownerKey trie.Key, page *certificatePage) {
	number := uint64(page.Certificates[0].Index)
	for t.rules.SharesReleasedPages && t.hasCertificatePage(ownerKey, number) {
		number++
	}
	key := makePageKey(ownerKey, number)
	t.storeRecord(key, page)
	t.indexes.addTimer(page.getDeadline(), key)
}

func (t *transaction) hasCertificatePage(ownerKey trie.Key, number uint64) bool {
	_, found := t.records.Get(makePageKey(ownerKey, number))
	return found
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

// listCertificates returns the certificates of target that may be valid.
func (t *transaction) listCertificates(target *instance) []issuedCertificate {
	return append(t.listPagedCertificates(target.key), target.Certificates...)
}

// endLease ends a lease, if there is one, and stores the tombstone. The lease's certificates have
// expired, or have been revoked or released.
func (t *transaction) endLease(target *instance) {
	if target.Host != "" {
		t.dropRegistrations(target, nil, func(registrationLease) bool { return true })
		host := t.loadHolder(target)
		host.InstanceCount--
		t.storeHost(host)
		t.indexes.removeOwnership(target.Host, target.key)
		if t.rules.ExpiresHosts {
			target.LastHost = target.Host
		}
		t.withdrawEndpoint(target)
	}
	target.Host, target.Certificates = "", slices.DeleteFunc(target.Certificates, target.belongsToLease)
	if target.ReleaseIndex == 0 {
		target.LeaseEnd = 0
	} else if t.rules.ReleaseEndsLeaseTerm {
		target.LeaseEnd = (&certificatePage{Certificates: t.listCertificates(target)}).getDeadline()
	}
	t.storeInstance(target)
}
