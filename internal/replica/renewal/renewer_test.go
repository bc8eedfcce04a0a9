package renewal_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/renewal"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
)

// A fixture is a Renewer, and replaces its frontend and its signer.
type fixture struct {
	*envtest.Replica
	renewer   renewal.Renewer
	isStarted bool
	// requests holds what was submitted, and reply answers the last one.
	requests []*schema.Request
	reply    func(protocol.Message)
}

func (*fixture) GetMemberID() schema.MemberID { return 1 }
func (*fixture) GetTarget() *schema.Head      { return new(schema.Head) }
func (*fixture) Reconcile()                   {}
func (*fixture) Sign([]issuer.Target, issuer.Lane, time.Duration, func(issuer.Target, schema.Signature, error)) {
}

func (f *fixture) SubmitOwn(encoded []byte, reply func(protocol.Message)) {
	request, err := schema.ParseRequest(encoded)
	f.RequireNoError(err)
	f.requests, f.reply = append(f.requests, request), reply
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Replica: envtest.NewReplica(t), isStarted: true}
	f.renewer.Init(renewal.Config{
		HasPassedRecovery: func() bool { return false },
		Env:               f.Env, Keys: f.Keys, Peers: &f.Peers, Frontend: f, Committer: f, Signer: f,
		IsStarted: func() bool { return f.isStarted }, MayAdvanceCeremony: func() bool { return true }, OnRenewed: func() {},
	})
	sched.Every(f.Clock, time.Second, f.renewer.RunDueTasks)
	return f
}

func listOperations[T schema.Operation](f *fixture) (operations []T) {
	for _, request := range f.requests {
		if operation, matches := request.Operation.(T); matches {
			operations = append(operations, operation)
		}
	}
	return operations
}

func (f *fixture) requireRenewalCountAfter(t *testing.T, duration time.Duration, expected int) {
	t.Helper()
	f.Clock.RunFor(duration)
	if count := len(listOperations[*schema.RenewTransport](f)); count != expected {
		t.Fatalf("%d renewals were requested at %v, expected %d", count, f.Clock.Now(), expected)
	}
}

func TestRenewalWaitsForStartUpAndForRetryAfter(t *testing.T) {
	f := newFixture(t)
	f.isStarted = false
	f.requireRenewalCountAfter(t, time.Minute, 0)
	f.isStarted = true
	f.requireRenewalCountAfter(t, time.Second, 1)
	f.reply(&protocol.Refused{Refusal: *protocol.RefuseFor(5*time.Second, schema.Overloaded, "quota is full")})
	f.requireRenewalCountAfter(t, 4*time.Second, 1)
	if reasons := f.renewer.ListRefusals(); !slices.Equal(reasons, []string{"quota is full"}) {
		t.Errorf("refusals are %q, expected that of the renewal", reasons)
	}
	f.requireRenewalCountAfter(t, time.Minute, 2)
}

func TestCertificateIsRenewedAtHalfOfItsLifetime(t *testing.T) {
	f := newFixture(t)
	f.requireRenewalCountAfter(t, time.Second, 1)
	now, lifetime := f.Clock.WallTime(), f.GetView().Parameters().CertificateLifetime
	entry := &schema.CertificateEntry{Request: *f.requests[0]}
	entry.NotBefore, entry.NotAfter = schema.TimestampOf(now), schema.TimestampOf(now.Add(lifetime))
	f.reply(&protocol.Committed{Receipt: schema.Receipt{Index: f.GetSize(), Entry: schema.MarshalEntry(entry)}, Signed: []byte("certificate")})
	_, key := f.renewer.GetCredentials()
	if !f.renewer.HasCertificate() || schema.PublicKeyOf(key) != listOperations[*schema.RenewTransport](f)[0].TransportKey {
		t.Fatal("expected a valid certificate with the requested key")
	}
	f.requireRenewalCountAfter(t, lifetime/2-time.Minute, 1)
	f.requireRenewalCountAfter(t, 2*time.Minute, 2)
}

func TestLearnerRotatesToAStoredKeyWhileItsRenewalIsUnanswered(t *testing.T) {
	f := newFixture(t)
	f.RequireNoError(f.Keys.MarkLearner())
	f.requireRenewalCountAfter(t, time.Minute, 1)
	rotations := listOperations[*schema.RotateSigningKey](f)
	if len(rotations) != 1 || rotations[0].NewKey != schema.PublicKeyOf(f.Keys.Next) {
		t.Errorf("rotations are %v, expected one to the stored next key", rotations)
	}
}

func TestFutureCertificateIsKeptOnlyNearTheLogTime(t *testing.T) {
	for name, test := range map[string]struct {
		// notBeforeSkews and clockSkews are offsets from the log's time, in units of MaxClockSkew.
		notBeforeSkews, clockSkews, expectedCount int
	}{
		"log time continues":      {-1, -3, 1},
		"clock exceeds the bound": {-1, -6, 2},
		"log time is corrected":   {2, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireRenewalCountAfter(t, time.Second, 1)
			logTime, parameters := f.GetView().Seal().Time.Time(), f.GetView().Parameters()
			notBefore := logTime.Add(time.Duration(test.notBeforeSkews) * parameters.MaxClockSkew)
			f.Clock.Origin = logTime.Add(time.Duration(test.clockSkews)*parameters.MaxClockSkew - f.Clock.Now())
			entry := &schema.CertificateEntry{Request: *f.requests[0]}
			entry.NotBefore, entry.NotAfter = schema.TimestampOf(notBefore), schema.TimestampOf(notBefore.Add(parameters.CertificateLifetime))
			f.reply(&protocol.Committed{Receipt: schema.Receipt{Index: f.GetSize(), Entry: schema.MarshalEntry(entry)}, Signed: []byte("certificate")})
			f.requireRenewalCountAfter(t, 3*time.Second, test.expectedCount)
		})
	}
}
