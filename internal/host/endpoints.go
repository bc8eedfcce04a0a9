package host

import (
	"crypto/ed25519"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

func (h *Host) startReconciler(config *Config) {
	h.Endpoints = reconcile.New(reconcile.Config{
		Env: h.Env, Cluster: endpointCluster{h}, GenesisHash: config.GenesisHash, Process: config.Process, Entropy: config.Entropy,
		KeepsCalledEndpoints: config.SendHeartbeats,
	})
	h.Trust.Losses.Subscribe(func(loss trust.Loss) { h.Endpoints.ObserveLoss(loss.ContainsHead) })
	h.Submitter.HostKeyChanges.Subscribe(func(ed25519.PrivateKey) { h.Endpoints.DiscardCommittedState() })
}

// ChangeInstance commits a Register, a Deregister or a Release of the host. The request belongs to this process if that holds
// the instance, or if it has an address and Config.SendHeartbeats is set. Otherwise it acts for every process, as a command does.
func (h *Host) ChangeInstance(scope *sched.Scope, operation schema.Operation, done func(*submit.Result, error)) {
	sendOperation(h, scope, operation, h.Submitter.Execute, func(result *submit.Result) *schema.Receipt { return result.Receipt }, done)
}

// SubmitSigned commits a signed request. One that ChangeInstance has signed keeps its effect, as if that call had committed it.
func (h *Host) SubmitSigned(scope *sched.Scope, request *schema.Request, done func(*schema.Receipt, error)) {
	h.Endpoints.SubmitCall(scope, request, func(scope *sched.Scope, done func(*schema.Receipt, error)) {
		h.Submitter.Execute(scope, submit.Request{Signed: request}, env.Then(done, func(result *submit.Result) { done(result.Receipt, nil) }))
	}, done)
}

// IssueCertificate is ChangeInstance for an Issue.
func (h *Host) IssueCertificate(scope *sched.Scope, issue *schema.Issue, done func(*renewal.Certificate, error)) {
	sendOperation(h, scope, issue, h.Renewals.Issue, getCertificateReceipt, done)
}

func getCertificateReceipt(certificate *renewal.Certificate) *schema.Receipt {
	return certificate.Receipt
}

// An executeFunc commits a request, and returns a result that has its receipt.
type executeFunc[T any] = func(*sched.Scope, submit.Request, func(*T, error))

func sendOperation[T any](h *Host, scope *sched.Scope, operation schema.Operation, execute executeFunc[T], getReceipt func(*T) *schema.Receipt, done func(*T, error)) {
	name, address := reconcile.GetInstance(operation)
	if !h.Endpoints.Holds(name) && (!h.Endpoints.KeepsCalledEndpoints || address == "") || h.Submitter.GetHostKey() == nil {
		execute(scope, submit.Request{Build: submit.Fixed(operation)}, done)
		return
	}
	send, finish := adaptExecute(scope, submit.Request{}, execute, getReceipt, done)
	h.Endpoints.SendCall(scope, operation, send, finish)
}

// adaptExecute returns the arguments of the Reconciler's Send methods, which pass the result of execute to done.
func adaptExecute[T any](scope *sched.Scope, request submit.Request, execute executeFunc[T], getReceipt func(*T) *schema.Receipt, done func(*T, error)) (reconcile.Submit, func(error)) {
	var result *T
	return func(build reconcile.Build, done func(*schema.Receipt, error)) {
		request.Build = build
		execute(scope, request, env.Then(done, func(committed *T) {
			result = committed
			done(getReceipt(committed), nil)
		}))
	}, func(err error) { done(result, err) }
}

// An endpointCluster implements reconcile.Cluster.
type endpointCluster struct{ *Host }

func (c endpointCluster) GetRecentHead(scope *sched.Scope, done func(*schema.Head, error)) {
	c.Reader.GetRecentHead(scope, done)
}

func (c endpointCluster) GetHead(scope *sched.Scope, done func(*schema.Head, error)) {
	c.Reader.GetHead(scope, done)
}

func (c endpointCluster) GetLargerHead(scope *sched.Scope, size int64, done func(*schema.Head, error)) {
	c.Reader.GetLargerHead(scope, size, done)
}

// GetStateVersion also consults the resolver, whose head is recent even if the host makes no request.
func (c endpointCluster) GetStateVersion() uint16 {
	if resolver := c.Lookups.GetResolver(); resolver != nil {
		if status := resolver.Status(); status.TTL > 0 {
			c.Trust.ObserveHead(status.Head)
		}
	}
	return c.Trust.GetHead().Seal.StateVersion
}

func (c endpointCluster) GetHostKey() ed25519.PrivateKey { return c.Submitter.GetHostKey() }

func (c endpointCluster) GetMembership() *schema.Membership {
	if chain := c.Trust.GetChain(); chain != nil {
		return chain.Latest()
	}
	return nil
}

func (c endpointCluster) ReadPage(scope *sched.Scope, call *protocol.GetRegistrations, done func(reconcile.Page, error)) {
	options := peers.Options{Route: peers.ViaRelays}
	if call.First != (schema.Hash{}) { // The listing is long, and an early hedge would share a slow link with the page.
		options.MinTimeout = 2 * protocol.PageDuration
	}
	peers.Call(c.Peers, scope, options, call, func(reply *protocol.RegistrationsReply) (reconcile.Page, error) {
		if err := c.Reader.VerifyStateHead(&reply.Head, call.MinSize); err != nil {
			return reconcile.Page{}, err
		}
		page, err := registry.CheckPage(reply.Head.Seal.StateRoot, call.HostKey, call.Process, call.First, reply.Page)
		return reconcile.Page{Page: page, Head: &reply.Head}, err
	}, env.Then(done, func(page reconcile.Page) {
		c.Trust.ObserveHead(page.Head) // A request must have seen the latest entry of its instance.
		done(page, nil)
	}))
}

func (c endpointCluster) Execute(scope *sched.Scope, validity time.Duration, build reconcile.Build, done func(*schema.Receipt, error)) {
	c.Submitter.Execute(scope, submit.Request{Build: build, Validity: validity, FailsOverQuota: true, IsRepeated: true}, env.Then(done, func(result *submit.Result) { done(result.Receipt, nil) }))
}

func (c endpointCluster) Resubmit(scope *sched.Scope, request *schema.Request, done func(*schema.Receipt, error)) {
	c.Submitter.Execute(scope, submit.Request{Signed: request, FailsOverQuota: true, IsRepeated: true}, env.Then(done, func(result *submit.Result) { done(result.Receipt, nil) }))
}

// GetLeaseLifetime reads the CRL: each change of certificate_lifetime logs one that lasts so long.
func (c endpointCluster) GetLeaseLifetime() time.Duration {
	c.Revocations.Start()
	if list := c.Revocations.GetList(); list != nil {
		return list.NextUpdate.Sub(list.ThisUpdate)
	}
	return 0
}

func (c endpointCluster) Watch(scope *sched.Scope, query names.Query, callback func(names.Answer)) {
	c.Lookups.KeepStarting(func(resolver *names.Resolver) {
		if scope.Err() != nil {
			return
		}
		// It fails only for a closed resolver: a reserved query does not share the limit of the program's watches.
		cancel, err := resolver.Watch(query, func(answer names.Answer, err error) {
			if err == nil {
				c.Trust.ObserveHead(answer.Head)
				callback(answer)
			}
		})
		if err == nil {
			scope.OnCancel(cancel)
		}
	})
}

func (c endpointCluster) NewWaitError(cause error, startedAt time.Duration) error {
	return c.Peers.NewWaitError(cause, startedAt)
}
