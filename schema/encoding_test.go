package schema

import (
	"bytes"
	"crypto/ed25519"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
)

var updateGolden = flag.Bool("update", false, "rewrite testdata/golden.txt")

func makeKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func makeGenesis() *Genesis {
	genesis := &Genesis{
		Domain: "example.test", Time: 1_800_000_000_000, Parameters: DefaultParameters(6 * time.Hour),
		Admins: Admins{Threshold: 1, Keys: []PublicKey{PublicKeyOf(makeKey(9))}},
	}
	for id := range byte(4) {
		name := fmt.Sprint("r", id+1)
		genesis.Members = append(genesis.Members, Member{MemberID(id + 1), name, PublicKeyOf(makeKey(id + 1)), "east", name + ":7000"})
	}
	return genesis
}

var sampleOperations = []Operation{
	&Issue{}, &Register{}, &Deregister{}, &Enroll{}, &RotateHostKey{}, &RenewEnrolment{}, &Release{},
	&SetGroup{}, &DeleteGroup{}, &CreateToken{}, &RevokeToken{}, &RevokeCertificate{}, &RevokeInstance{}, &RevokeHost{},
	&SetOperator{}, &SetAdmins{}, &SetParameters{}, &ChangeMembership{}, &SetMemberAddress{}, &RefreshShares{}, &RequireRotation{},
	&RotateRoot{}, &ActivateRoot{}, &RetireRoot{}, &SetExtraRoot{}, &SetDistributionPoint{},
	&RenewTransport{}, &RotateSigningKey{}, &KeyCeremony{}, &PublishAuthority{}, &RequestResharing{},
	&MarkHostUp{}, &MarkSenderUp{}, &MarkHostsDown{}, &RecordLoss{}, &RestoreSharing{}, &RevokeHostAndTokens{}, &ReportLostLifetime{}, &ReportLostMemberID{},
	&ReportLostRetirement{},
	&OpenIncarnation{}, &MarkIncarnationsDown{},
	&AddRSARoot{}, &CertifyRSARoot{}, &ActivateRSARoot{}, &RetireRSARoot{}, &AcknowledgeRSAShare{}, &EnableJWTKey{}, &IssueJWT{},
	&CancelRequest{},
}

// optionalFields have samples of their own, so that the others keep the bytes of state version 1.
var optionalFields = []string{
	"EndpointOptions.Sender", "Issue.Incarnation", "Register.Incarnation", "Deregister.Incarnation", "Release.Incarnation",
	"Request.Path", "Issue.Options", "Register.Options", "Issue.AcceptsTerms", "CertificateEntry.Terms", "RootEntry.Root", "RevocationListEntry.Issuer",
	"Deregister.KeepsInstance", "EndpointOptions.Labels", "Issue.Lifetime", "Grant.MaxLifetime", "ChangeMembership.AcceptsLogLoss", "Seal.Generation", "Request.Generation", "EpochLink.Recovery",
	"Issue.UsesRSA", "Issue.ExtraNames", "Grant.Issuers", "Grant.DNSSuffixes", "Grant.CertifiesAddresses", "CertificateTerms.RSAIssuer", "RootEntry.Permitted",
	"CertificateTerms.UsesQualifier", "Issue.LimitsBackdating", "Issue.IsExclusive", "RecoveryPlan.ControlSource", "RecoveryPlan.FirstRepeatedIndex",
}

// fillFields gives every exported field a distinct value, so a field that Wire omits or swaps shows.
func fillFields(value reflect.Value, counter *byte) {
	*counter++
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillFields(value.Elem(), counter)
	case reflect.Struct:
		for description, field := range value.Fields() {
			if field.CanSet() && !slices.Contains(optionalFields, value.Type().Name()+"."+description.Name) {
				fillFields(field, counter)
			}
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillFields(value.Index(0), counter)
	case reflect.Array:
		reflect.Copy(value, reflect.ValueOf(bytes.Repeat([]byte{*counter}, value.Len())))
	case reflect.Interface:
		operation := new(Register)
		fillFields(reflect.ValueOf(operation).Elem(), counter)
		value.Set(reflect.ValueOf(operation))
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString(fmt.Sprint("s", *counter))
	case reflect.Int64:
		value.SetInt(int64(*counter))
		if value.Type() == reflect.TypeFor[time.Duration]() {
			value.SetInt(int64(*counter) * int64(time.Millisecond))
		}
	default:
		value.SetUint(uint64(*counter))
	}
}

func makeFilled[T any](example T) T {
	value := reflect.New(reflect.TypeOf(example)).Elem()
	fillFields(value, new(byte))
	filled, _ := reflect.TypeAssert[T](value)
	return filled
}

type namedMessage struct {
	name    string
	message wire.Message
}

// makeSamples returns a filled value of every operation, entry and other encoded structure.
func makeSamples() (samples []namedMessage) {
	for _, operation := range sampleOperations {
		samples = append(samples, namedMessage{fmt.Sprintf("request %T", operation), &Request{Operation: makeFilled(operation)}})
	}
	for _, entry := range []Entry{&Genesis{}, &Seal{}, &CertificateEntry{}, &ChangeEntry{}, &RootEntry{}, &RevocationListEntry{}, &BundleEntry{}, &PaddingEntry{}, &LostEpochsEntry{}, &RecoveryEntry{}} {
		samples = append(samples, namedMessage{fmt.Sprintf("entry %T", entry), &versionedEntry{makeFilled(entry)}})
	}
	for _, message := range []wire.Message{&SignedGenesis{}, &Membership{}, &Endpoint{}, &Head{}, &EpochLink{}, &Receipt{}, &RecoveryRecord{}, &Refusal{}} {
		samples = append(samples, namedMessage{fmt.Sprintf("%T", message), makeFilled(message)})
	}
	issue, register := makeFilled(&Issue{}), makeFilled(&Register{})
	issue.Options, register.Options = makeFilled(issue.Options), makeFilled(register.Options)
	samples = append(samples, namedMessage{"Issue with options", &Request{Operation: issue}}, namedMessage{"Register with options", &Request{Operation: register}})
	for _, operation := range []Operation{&Issue{AcceptsTerms: true, Incarnation: 1}, &Register{Incarnation: 2}, &Deregister{Incarnation: 3}, &Release{Incarnation: 4}} {
		samples = append(samples, namedMessage{fmt.Sprintf("%T with an incarnation", operation), &Request{Operation: operation}})
	}
	samples = append(samples, namedMessage{"plan with a control source", &RecoveryPlan{ControlSource: 3}}, namedMessage{"control report", makeFilled(&ControlReport{})})
	samples = append(samples, namedMessage{"Deregister that keeps the instance", &Request{Operation: &Deregister{Incarnation: 3, KeepsInstance: true}}})
	samples = append(samples, namedMessage{"Issue with a lifetime", &Request{Operation: &Issue{Name: InstanceName{"web.prod", "a"}, Incarnation: 1, Lifetime: time.Hour}}},
		namedMessage{"SetGroup with a lifetime", &Request{Operation: &SetGroup{Grant: Grant{Services: []string{"*.prod"}, MaxLifetime: time.Hour}}}})
	samples = append(samples, namedMessage{"Issue for the RSA issuer", &Request{Operation: &Issue{AcceptsTerms: true, UsesRSA: true, ExtraNames: []string{"10.0.0.1"}}}},
		namedMessage{"SetGroup with issuers", &Request{Operation: &SetGroup{Grant: Grant{Services: []string{"a"}, Issuers: []string{"rsa"}, DNSSuffixes: []string{"b.test"}, CertifiesAddresses: true}}}},
		namedMessage{"*schema.RSAIssuer", makeFilled(&RSAIssuer{})}, namedMessage{"*schema.Bundle", makeFilled(&Bundle{})})
	labels := Labels{Tags: []string{"b", "a"}, Metadata: map[string]string{"y": "", "x": "1"}}
	samples = append(samples, namedMessage{"Register with labels", &Request{Operation: &Register{Options: &EndpointOptions{Labels: labels}}}})
	withSender := makeFilled(&Register{})
	withSender.Options = &EndpointOptions{Sender: 1}
	samples = append(samples, namedMessage{"*schema.Register with a sender", &Request{Operation: withSender}})
	version1Group := makeFilled(&SetGroup{})
	version1Group.Grant.MaxAbsence, version1Group.Grant.Subject = 0, Subject{}
	samples = append(samples, makeSamplesWithRoots()...)
	samples = append(samples, namedMessage{"Request with a generation", &Request{Generation: 1, Operation: makeFilled(&Deregister{})}})
	recoveredSeal := makeFilled(&Seal{})
	recoveredSeal.Generation = 1
	samples = append(samples, namedMessage{"Seal with a generation", recoveredSeal}, namedMessage{"*schema.TreeProof", makeFilled(&TreeProof{})},
		namedMessage{"recovery link", new(NewRecoveryLink(makeFilled(&SignedRecovery{})))})
	samples = append(samples, namedMessage{"request *schema.SetGroup", &Request{Operation: version1Group}})
	return append(samples, namedMessage{"*schema.Recovery", makeVersion1Recovery()})
}

const extendedEntryPrefix = "extended entry "

func makeSamplesWithRoots() (samples []namedMessage) {
	issue, certificate, root, list := makeFilled(&Issue{}), makeFilled(&CertificateEntry{}), makeFilled(&RootEntry{}), makeFilled(&RevocationListEntry{})
	issue.AcceptsTerms, certificate.Terms, root.Root, list.Issuer = true, makeFilled(certificate.Terms), 1, makeFilled(list.Issuer)
	for _, entry := range []Entry{certificate, root, list} {
		samples = append(samples, namedMessage{fmt.Sprintf("%s%T", extendedEntryPrefix, entry), &versionedEntry{entry}})
	}
	change := makeFilled(&ChangeMembership{})
	change.AcceptsLogLoss = true
	return append(samples, namedMessage{"Issue that accepts terms", &Request{Operation: issue}},
		namedMessage{"CertificateTerms with a qualifier", &CertificateTerms{UsesQualifier: true}},
		namedMessage{"ChangeMembership that accepts a log loss", &Request{Operation: change}})
}

func makeVersion1Recovery() *Recovery {
	recovery := makeFilled(&Recovery{})
	recovery.Terms = nil
	return recovery
}

func makeEmpty(example wire.Message) wire.Message {
	empty, _ := reflect.TypeAssert[wire.Message](reflect.New(reflect.TypeOf(example).Elem()))
	return empty
}

func TestRoundTrip(t *testing.T) {
	for _, sample := range makeSamples() {
		encoded, decoded := wire.Marshal(sample.message), makeEmpty(sample.message)
		if err := wire.Unmarshal(encoded, decoded); err != nil || !reflect.DeepEqual(decoded, sample.message) {
			t.Errorf("%s decodes as %+v with error %v, expected %+v", sample.name, decoded, err, sample.message)
		}
		version1Length := -1
		if versioned, isEntry := sample.message.(*versionedEntry); isEntry && strings.HasPrefix(sample.name, extendedEntryPrefix) {
			version1Length = len(MarshalEntry(makeFilled(versioned.entry)))
		}
		for length := range encoded {
			if err := wire.Unmarshal(encoded[:length], makeEmpty(sample.message)); (err == nil) != (length == version1Length) {
				t.Errorf("%s gives error %v for its first %d of %d bytes", sample.name, err, length, len(encoded))
			}
		}
	}
}

// These bytes are signed and logged. A change to an existing line needs a new format version.
func TestGoldenBytes(t *testing.T) {
	var actual []byte
	for _, sample := range makeSamples() {
		actual = fmt.Appendf(actual, "%s: %x\n", sample.name, wire.Marshal(sample.message))
	}
	genesis := makeGenesis()
	genesis.Parameters.StateVersion = 1
	hash := genesis.Hash()
	request, err := NewRequest(hash, makeKey(7), NextSequence(0, 2), time.Minute, &Deregister{Name: InstanceName{"web", "a"}})
	if err != nil {
		t.Fatal(err)
	}
	actual = fmt.Appendf(actual, "example genesis: %x\ngenesis hash: %s\ngenesis approval message: %x\nmembership digest: %s\n",
		wire.Marshal(genesis), hash, genesis.ApprovalMessage(), genesis.Membership().Digest(hash))
	actual = fmt.Appendf(actual, "example request: %x\nrequest ID: %s\nrecovery approval message: %x\ncosignature message: %q\n",
		request.Marshal(), request.ID(hash), makeVersion1Recovery().ApprovalMessage(hash), Tree{2, tlog.Hash{1}}.CosignatureMessage(genesis.Origin(), 1_800_000_000))

	path := filepath.Join("testdata", "golden.txt")
	if *updateGolden {
		if err := os.WriteFile(path, actual, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	expected, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range bytes.Lines(expected) {
		if !bytes.Contains(actual, line) {
			t.Errorf("output lacks this line of %s: %s", path, line)
		}
	}
}

func FuzzEncodingIsCanonical(f *testing.F) {
	samples := makeSamples()
	for i, sample := range samples {
		f.Add(uint8(i), wire.Marshal(sample.message))
	}
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		decoded := makeEmpty(samples[int(kind)%len(samples)].message)
		if wire.Unmarshal(data, decoded) == nil && !bytes.Equal(wire.Marshal(decoded), data) {
			t.Errorf("%T from %x encodes again as %x", decoded, data, wire.Marshal(decoded))
		}
		if signed, isGenesis := decoded.(*SignedGenesis); isGenesis {
			_ = signed.Genesis.Validate() // must not panic
		}
	})
}
