package state

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// limitHostCount hosts take a service beyond nametrie.SampleSize, and a rotation beyond maxOutdatedHosts.
const limitHostCount = nametrie.SampleSize + 4

// makeLongestLabel returns a label of schema.MaxLabelLength characters that starts with kind and number.
func makeLongestLabel(kind string, number int) string {
	return (fmt.Sprint(kind, number) + strings.Repeat("x", schema.MaxLabelLength))[:schema.MaxLabelLength]
}

func makeLongestDomain(number int) string {
	return (makeLongestLabel("d", number) + "." + makeLongestLabel("d", 0))[:schema.MaxDomainLength]
}

// A limitTester submits operations whose strings and lists have the maximum length.
type limitTester struct {
	*harness
	choices *rand.Rand
	// hostKeys has the label of each host's key.
	hostKeys [limitHostCount]string
	keyCount int
	leafKey  []byte
}

func newLimitTester(t *testing.T, seed uint64, stateVersion uint16) *limitTester {
	l := &limitTester{harness: newHarness(t), choices: rand.New(rand.NewPCG(seed, 2))}
	l.genesis.Domain, l.genesis.Parameters.StateVersion = makeLongestDomain(0), stateVersion
	l.loadGenesis()
	modulus := new(big.Int).SetBytes(bytes.Repeat([]byte{0xfd}, 4096/8))
	var err error
	l.leafKey, err = x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: modulus, E: 65537})
	l.requireNoError(err)
	l.runCeremony()
	l.accept(l.sign("r1", l.makePublication()))
	l.renewMembers()
	l.accept(l.signGroup())
	for number := range limitHostCount {
		l.accept(l.signEnrolment(number)...)
	}
	return l
}

func (l *limitTester) makeKeyLabel() string {
	l.keyCount++
	return fmt.Sprint("key", l.keyCount)
}

func (l *limitTester) isExtended() bool { return l.getView().Parameters().StateVersion > 1 }

func (l *limitTester) signGroup() *schema.Request {
	grant := makeGrant("*")
	grant.Networks, grant.MaxInstances, grant.OperationsPerMinute = []string{"0.0.0.0/0", "::/0"}, math.MaxUint32, math.MaxUint32
	if l.isExtended() {
		grant.Services = append(grant.Services, schema.RelayGrant)
		for number := range schema.MaxAliases {
			grant.Services = append(grant.Services, schema.AliasPrefix+makeLongestLabel("alias", number))
		}
		attribute := strings.Repeat("é", schema.MaxSubjectLength/2)
		grant.Subject, grant.MaxAbsence = schema.Subject{Organization: attribute, OrganizationalUnit: attribute}, maxAbsenceLimit
	}
	for len(grant.Services) < schema.MaxGrantRules {
		grant.Services = append(grant.Services, makeLongestLabel("unused", len(grant.Services)))
	}
	for len(grant.Networks) < schema.MaxGrantRules {
		grant.Networks = append(grant.Networks, fmt.Sprintf("ffff:ffff:ffff:ffff:ffff:ffff:ffff:%x/128", 0xf000+len(grant.Networks)))
	}
	return l.signAsAdmins(&schema.SetGroup{Group: makeLongestLabel("group", 0), Grant: grant})
}

func (l *limitTester) signEnrolment(number int) []*schema.Request {
	token, key := l.makeKeyLabel(), l.makeKeyLabel()
	if _, isEnrolled := l.getView().FindHost(l.deriveKey(l.hostKeys[number])); !isEnrolled {
		l.hostKeys[number] = key
	}
	return []*schema.Request{
		l.signAsAdmins(&schema.CreateToken{TokenKey: l.deriveKey(token), Group: makeLongestLabel("group", 0), Lifetime: MaxTokenLifetime, MaxUses: math.MaxUint32}),
		l.sign(token, &schema.Enroll{Host: makeLongestLabel("host", number), Datacenter: makeLongestLabel("datacenter", 0), HostKey: l.deriveKey(key)}, key),
	}
}

func makeLongestName(number int) schema.InstanceName {
	return schema.InstanceName{Service: makeLongestLabel("service", 0), Instance: makeLongestLabel("host", number)}
}

func makeLongestRelayName(number int) schema.InstanceName {
	return schema.InstanceName{Service: nametrie.GetRelayService(makeLongestLabel("datacenter", 0)), Instance: makeLongestLabel("host", number)}
}

func (l *limitTester) chooseAddress() string {
	return []string{"255.255.255.255:65535", "[ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff]:65535"}[l.choices.IntN(2)]
}

func (l *limitTester) makeOptions() *schema.EndpointOptions {
	if !l.isExtended() {
		return nil
	}
	options := &schema.EndpointOptions{IsMonitored: !l.getView().Rules().HasIncarnations, IsUnhealthy: l.choices.IntN(50) == 0, IsAliasSubject: l.choices.IntN(2) == 0}
	for number := range schema.MaxNamedPorts {
		options.Ports = append(options.Ports, schema.NamedPort{Name: makeLongestLabel("port", number)[:schema.MaxLabelLength-1], Number: math.MaxUint16})
	}
	for number := range schema.MaxAliases {
		options.Aliases = append(options.Aliases, makeLongestLabel("alias", number))
	}
	return options
}

// openIncarnation returns that of a host, or 0 if it can have none.
func (l *limitTester) openIncarnation(number int) schema.IncarnationID {
	p := &testProcess{harness: l.harness, host: l.hostKeys[number], name: makeLongestLabel("process", 0)}
	if current, _ := l.readRegistrations(p.host, p.name); current != nil && current.Status == registry.Live {
		return current.ID
	}
	if !l.getView().Rules().HasIncarnations {
		return 0
	}
	return schema.IncarnationID(l.execute(p.signOpen())[0].Index)
}

func (l *limitTester) signIssue(number int) *schema.Request {
	issue := &schema.Issue{Name: makeLongestName(number), PublicKeyInfo: l.leafKey, Address: l.chooseAddress(), Options: l.makeOptions(), Incarnation: l.openIncarnation(number)}
	issue.AcceptsTerms = l.isExtended() && l.choices.IntN(10) > 0
	return l.sign(l.hostKeys[number], issue)
}

func (l *limitTester) signRelay(number int) *schema.Request {
	return l.sign(l.hostKeys[number], &schema.Register{Name: makeLongestRelayName(number), Address: l.chooseAddress(), Options: l.makeOptions(), Incarnation: l.openIncarnation(number)})
}

func (l *limitTester) signMarkDown() *schema.Request {
	if l.getView().Rules().HasIncarnations {
		indexes := make([]uint32, schema.MaxIncarnationsPerPoll)
		for position := range indexes {
			if indexes[position] = uint32(position); position >= limitHostCount {
				indexes[position] <<= 21 // the sparsest set has the longest encoding
			}
		}
		return l.signWithKey(l.getView().Membership().Members[0].SigningKey, time.Minute, l.pollIndexes(len(l.getView().Membership().Members), indexes...))
	}
	var hosts []string
	for number := range schema.MaxHostsPerPoll {
		hosts = append(hosts, makeLongestLabel("host", number))
	}
	operation := l.collectVotes(len(l.getView().Membership().Members), hosts...)
	for index, member := range l.getView().Membership().Members {
		vote := &operation.Votes[index]
		vote.Bitmap = bytes.Repeat([]byte{byte(l.choices.IntN(2) - 1)}, schema.MaxHostsPerPoll/8)
		vote.Signature = schema.Sign(l.keys[member.SigningKey], vote.Message(l.hash, operation.Poll.Digest()))
	}
	return l.signWithKey(l.getView().Membership().Members[0].SigningKey, time.Minute, operation)
}

func (l *limitTester) signExtraRoot(number int) *schema.Request {
	return l.signAsAdmins(&schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{
		Name: makeLongestLabel("root", number), Certificate: make([]byte, schema.MaxCertificateLength), RevocationList: make([]byte, schema.MaxExtraRevocationListLength),
	}})
}

func (l *limitTester) makeLongestMember() schema.Member {
	key := l.deriveKey(l.makeKeyLabel())
	return schema.Member{Name: makeLongestLabel("member", l.keyCount), SigningKey: key, Datacenter: makeLongestLabel("datacenter", 0), Address: makeLongestDomain(l.keyCount) + ":65535"}
}

func (l *limitTester) signAdmins() *schema.Request {
	admins := schema.Admins{Threshold: 2, Keys: []schema.PublicKey{l.deriveKey("admin1"), l.deriveKey("admin2")}}
	for len(admins.Keys) < schema.MaxAdmins {
		admins.Keys = append(admins.Keys, l.deriveKey(l.makeKeyLabel()))
	}
	return l.signAsAdmins(&schema.SetAdmins{Admins: admins})
}

func (l *limitTester) signVersion(stateVersion uint16) *schema.Request {
	parameters := schema.DefaultParameters(time.Duration(100+l.choices.IntN(200)) * time.Second)
	parameters.StateVersion = stateVersion
	return l.signAsAdmins(&schema.SetParameters{Parameters: parameters})
}

func (l *limitTester) signRandomHostRequests() (requests []*schema.Request) {
	number := l.choices.IntN(limitHostCount)
	host, name := l.hostKeys[number], []schema.InstanceName{makeLongestName(number), makeLongestRelayName(number)}[l.choices.IntN(2)]
	switch l.choices.IntN(8) {
	case 0:
		for range 2*certificatesPerPage + 1 {
			requests = append(requests, l.sign(host, &schema.Issue{Name: makeLongestName(number), PublicKeyInfo: testLeafKey, AcceptsTerms: l.isExtended()}))
		}
	case 1:
		for number := range limitHostCount {
			requests = append(requests, l.signIssue(number), l.signRelay(number))
		}
	case 2:
		requests = l.signEnrolment(number)
	case 3:
		l.hostKeys[number] = l.makeKeyLabel()
		requests = append(requests, l.sign(host, &schema.RotateHostKey{NewKey: l.deriveKey(l.hostKeys[number])}, l.hostKeys[number]))
	case 4:
		requests = append(requests, l.signMarkDown())
	default:
		operations := []schema.Operation{&schema.Deregister{Name: name}, &schema.Release{Name: makeLongestName(number)}, &schema.MarkHostUp{}, &schema.RenewEnrolment{}}
		requests = append(requests, l.sign(host, operations[l.choices.IntN(len(operations))]))
	}
	return requests
}

func (l *limitTester) signRandomAdminRequest() *schema.Request {
	view, number := l.getView(), l.choices.IntN(limitHostCount)
	member := view.Membership().Members[l.choices.IntN(len(view.Membership().Members))]
	instance, _ := view.FindInstance(makeLongestName(number))
	root := view.cluster.getRoots().LastRootID - schema.RootID(l.choices.IntN(2))
	operations := []schema.Operation{
		&schema.RevokeCertificate{Name: makeLongestName(number), Index: instance.CertificateIndex, KeepInstance: true},
		&schema.RevokeInstance{Name: makeLongestName(limitHostCount - 1)}, &schema.RevokeHost{Host: makeLongestLabel("host", number)},
		&schema.SetOperator{Operator: makeLongestLabel("operator", number), Key: l.deriveKey(l.makeKeyLabel()), Services: []string{makeLongestLabel("service", 0)}},
		&schema.SetMemberAddress{Member: member.Name, Address: l.makeLongestMember().Address}, &schema.RequireRotation{Member: member.Name},
		&schema.ChangeMembership{Remove: []string{member.Name}, Add: []schema.Member{l.makeLongestMember(), l.makeLongestMember()}},
		&schema.RefreshShares{}, &schema.RotateRoot{}, &schema.ActivateRoot{Root: root}, &schema.RetireRoot{Root: root},
		&schema.SetDistributionPoint{URL: ("http://" + makeLongestDomain(0) + "/xxxxxxxx")[:schema.MaxURLLength-2] + "/x"},
		l.signExtraRoot(l.choices.IntN(schema.MaxExtraRoots + 1)).Operation, l.signGroup().Operation, l.signAdmins().Operation,
		l.signVersion(min(view.Parameters().StateVersion+uint16(l.choices.IntN(2)), MaxStateVersion)).Operation,
	}
	return l.signAsAdmins(operations[l.choices.IntN(len(operations))])
}

// completeCeremony also publishes a new root, and certifies new members.
func (l *limitTester) completeCeremony() {
	l.runCeremony()
	if l.getView().UnpublishedRoot() != nil {
		l.accept(l.signWithKey(l.getView().Membership().Members[0].SigningKey, time.Minute, l.makePublication()))
	}
	l.execute(l.signRenewals(MaxStateVersion)...)
}

// checkOutputs requires that the last batch's certificates, the name trie and a snapshot decode.
func (l *limitTester) checkOutputs() {
	l.Helper()
	for _, outcome := range l.last.Outcomes {
		if outcome.TBS != nil {
			_, err := x509.ParseCertificate(pki.Assemble(outcome.TBS, schema.Signature{}))
			l.requireNoError(err)
		}
	}
	for key, value := range l.getView().Names().All() {
		requireEqual(l, "key of a leaf", decodeRecord[nametrie.Leaf](value).GetKey(), key)
	}
	l.follower = l.restoreMachine()
}

// An effect that cannot encode its result panics on every replica, again at each restart.
func TestLongestValuesStopNoReplica(t *testing.T) {
	t.Parallel()
	for seed := range uint64(MaxStateVersion) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			l := newLimitTester(t, seed, uint16(1+seed%MaxStateVersion))
			for range 60 {
				requests := l.signRandomHostRequests()
				for range l.choices.IntN(3) {
					requests = append(requests, l.signRandomAdminRequest())
				}
				l.execute(requests...)
				l.checkOutputs()
				switch l.choices.IntN(10) {
				case 0:
					l.advanceAge(testLifetime)
				case 1, 2:
					l.completeCeremony()
				}
			}
		})
	}
}

func TestLongestValuesCrossEveryCountThreshold(t *testing.T) {
	t.Parallel()
	l := newLimitTester(t, 1, 2)
	for number := range limitHostCount {
		l.accept(l.signIssue(number), l.signRelay(number))
	}
	l.checkOutputs()
	listed := nametrie.ListEndpoints(l.getView().Names(), nametrie.DualStackService)
	requireEqual(t, "dual-stack services", fmt.Sprint(listed), fmt.Sprint([]schema.Endpoint{*nametrie.MakeDualStackEndpoint(makeLongestName(0).Service)}))
	requireEqual(t, "relay count", len(nametrie.ListEndpoints(l.getView().Names(), makeLongestRelayName(0).Service)) > nametrie.SampleSize, true)

	for number := range schema.MaxExtraRoots {
		l.accept(l.signExtraRoot(number))
	}
	l.refuse(schema.Conflict, "maximum", l.signExtraRoot(schema.MaxExtraRoots))
	l.accept(l.signAdmins())
	for range schema.MaxRoots + 1 {
		l.publishNextRoot(0)
		l.accept(l.signAsAdmins(&schema.RetireRoot{Root: l.getView().cluster.getRoots().LastRootID}))
	}
	requireEqual(t, "root count", len(l.getView().cluster.getRoots().Bundle.Roots), schema.MaxRoots)

	l.publishNextRoot(maxRotationDelay)
	var requests []*schema.Request
	for number, host := range l.hostKeys {
		requests = append(requests, l.sign(host, &schema.Issue{Name: makeLongestName(number), PublicKeyInfo: l.leafKey}))
	}
	l.execute(requests...)
	for len(l.getView().Membership().Members) < schema.MaxMembers {
		l.accept(l.signAsAdmins(&schema.ChangeMembership{Add: []schema.Member{l.makeLongestMember(), l.makeLongestMember()}}))
		l.completeCeremony()
	}
	l.refuse(schema.Conflict, "members", l.signAsAdmins(&schema.ChangeMembership{Add: []schema.Member{l.makeLongestMember()}}))
	l.execute(l.signMarkDown())
	l.checkOutputs()

	l.accept(l.signAsAdmins(&schema.DeleteGroup{Group: makeLongestLabel("group", 0)}))
	l.advanceAge(2 * testLifetime)
	l.checkOutputs()
	requireEqual(t, "endpoint count", l.getView().CountEndpoints(), schema.MaxMembers)
}
