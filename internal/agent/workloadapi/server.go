// Package workloadapi serves the X.509 and JWT profiles of the SPIFFE Workload API on a Unix socket.
//
// Invariants: a caller is identified only by the credentials that the kernel reports for its
// connection. It receives the keys of the instances that select it and of no others, and is never
// sent a certificate that revocation.CheckCertificate refuses. Its default SVID is always that of its first
// instance, and a response lacks the CRL only if its instances ask for that. Connections and streams are bounded.
package workloadapi

import (
	"context"
	"crypto/x509"
	"errors"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lomafreight/septet/internal/agent/jwt"
	"github.com/lomafreight/septet/internal/agent/unixsocket"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// securityHeader must be "true", which a request that a workload merely forwards would lack.
	securityHeader = "workload.spiffe.io"

	// MaxConnectionsPerUser is for the socket of the server.
	MaxConnectionsPerUser   = 256
	maxStreamsPerConnection = 32
	maxRequestSize          = 16 << 10
	maxHeaderSize           = 16 << 10
	handshakeTimeout        = 10 * time.Second
	// maxResponseSize is the default limit of gRPC clients.
	maxResponseSize = 4 << 20
	// MaxRevocationListSize is the length of a CRL that fits in a response beside 64 certificates of any key type.
	MaxRevocationListSize = maxResponseSize - 64*(5<<10)
)

// AnyID is the UserID or GroupID that matches every caller.
const AnyID = -1

// errResponseDeferred keeps a stream open, without a response, until a State changes.
var errResponseDeferred = errors.New("the response is deferred")

// An Instance is a service instance and the callers that may act as it.
type Instance struct {
	Name schema.InstanceName
	// Order is lowest for a caller's default SVID.
	Order uint64
	// UserID and GroupID must both equal the caller's effective IDs.
	UserID, GroupID int
	// OmitsRevocationList leaves the CRL out of the responses of a caller whose instances all have it.
	OmitsRevocationList bool
	// GetState returns the current state and a channel that is closed when there is a newer one.
	GetState func() (State, <-chan struct{})
}

// State is what the agent holds for an instance. Each pointer may be nil.
type State struct {
	Credential     *renewal.Credential
	RevocationList *revocation.List
	// Bundle is set if Credential or RevocationList is.
	Bundle *verify.Bundle
	// Err is the error of the latest request for a certificate.
	Err error
	// IsConfirmingList says that the agent is waiting, for a bounded time, for a CRL that may revoke Credential.
	IsConfirmingList bool
	// IsStarting says that the agent is reading the instance's files, for a bounded time. The other fields are then zero.
	IsStarting bool
	// ClockLead is by how much the wall clock is ahead of the cluster's, which has dated Credential.
	ClockLead time.Duration
}

func (s *State) estimateTime() time.Time { return time.Now().Add(-s.ClockLead) }

// A service answers the WIT calls with the code Unimplemented.
type service struct {
	workload.UnimplementedSpiffeWorkloadAPIServer
	index *Index
	jwts  *jwt.Cache
}

// NewServer returns a server of the instances in index, for connections whose remote address is a unixsocket.Caller.
func NewServer(index *Index, jwts *jwt.Cache) *grpc.Server {
	server := grpc.NewServer(grpc.MaxConcurrentStreams(maxStreamsPerConnection), grpc.MaxRecvMsgSize(maxRequestSize),
		grpc.MaxHeaderListSize(maxHeaderSize), grpc.ConnectionTimeout(handshakeTimeout), grpc.ForceServerCodecV2(newListSharingCodec()))
	workload.RegisterSpiffeWorkloadAPIServer(server, service{index: index, jwts: jwts})
	return server
}

func (s service) FetchX509SVID(_ *workload.X509SVIDRequest, stream grpc.ServerStreamingServer[workload.X509SVIDResponse]) error {
	return streamResponses(stream, s.index, buildSVIDResponse)
}

func (s service) FetchX509Bundles(_ *workload.X509BundlesRequest, stream grpc.ServerStreamingServer[workload.X509BundlesResponse]) error {
	return streamResponses(stream, s.index, buildBundlesResponse)
}

// streamResponses sends the response for the caller's instances, and again whenever it differs.
func streamResponses[T proto.Message](stream grpc.ServerStream, index *Index, buildResponse func([]Instance, []State) (T, error)) error {
	var sent T
	return watchCaller(stream.Context(), index, func(instances []Instance, states []State) (isDone bool, _ error) {
		response, err := buildResponse(instances, states)
		if err == nil && !proto.Equal(response, sent) {
			sent, err = response, stream.SendMsg(response)
		}
		return err != nil && !errors.Is(err, errResponseDeferred), err
	})
}

// watchCaller calls observe with the caller's instances, and after each change. It returns the error of the call that is done.
func watchCaller(ctx context.Context, index *Index, observe func([]Instance, []State) (isDone bool, _ error)) error {
	if !slices.Equal(metadata.ValueFromIncomingContext(ctx, securityHeader), []string{"true"}) {
		return status.Errorf(codes.InvalidArgument, "the request lacks the metadata %s: true", securityHeader)
	}
	remote, _ := peer.FromContext(ctx)
	caller, _ := remote.Addr.(unixsocket.Caller)
	for ctx.Err() == nil {
		instances, changes := index.watchInstances(caller)
		if len(instances) == 0 {
			return status.Errorf(codes.PermissionDenied, "no service is configured for %s", caller)
		}
		var states []State
		for _, instance := range instances {
			state, changed := instance.GetState()
			states, changes = append(states, state), append(changes, changed)
		}
		events := []reflect.SelectCase{{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(ctx.Done())}}
		for _, changed := range changes {
			events = append(events, reflect.SelectCase{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(changed)})
		}
		expiry := startExpiryTimer(states)
		if isDone, err := observe(instances, states); isDone {
			return err
		}
		reflect.Select(append(events, reflect.SelectCase{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(expiry)}))
	}
	return status.FromContextError(ctx.Err()).Err()
}

// startExpiryTimer returns a channel that is ready once the next certificate in states has expired.
func startExpiryTimer(states []State) <-chan time.Time {
	delay := time.Duration(math.MaxInt64)
	for _, state := range states {
		if now := state.estimateTime(); state.Credential != nil && !now.After(state.Credential.Leaf.NotAfter) {
			delay = min(delay, state.Credential.Leaf.NotAfter.Sub(now)+time.Millisecond)
		}
	}
	return time.After(delay)
}

// buildSVIDResponse fails if the first instance has no usable certificate, and omits any other without one.
func buildSVIDResponse(instances []Instance, states []State) (*workload.X509SVIDResponse, error) {
	response := new(workload.X509SVIDResponse)
	bundle := selectBundle(states)
	for index, state := range states {
		name, credential := instances[index].Name, state.Credential
		if state.IsStarting {
			return nil, errResponseDeferred
		}
		if err := checkCredential(name, state); err != nil && index == 0 {
			return nil, err
		} else if err != nil {
			continue
		}
		if state.IsConfirmingList {
			return nil, errResponseDeferred
		}
		key, err := x509.MarshalPKCS8PrivateKey(credential.Key)
		if err != nil {
			return nil, status.Errorf(codes.Internal, "encode the key of %s: %v", name, err)
		}
		response.Svids = append(response.Svids, &workload.X509SVID{
			SpiffeId: credential.Leaf.URIs[0].String(), X509Svid: encodeCertificates(credential.ListChain()), X509SvidKey: key,
			Bundle: encodeCertificates(bundle.ListCertificates()), Hint: name.String(),
		})
	}
	return response, addRevocationLists(response, &response.Crl, instances, states)
}

// checkCredential returns why the certificate in state cannot be served, or nil.
func checkCredential(name schema.InstanceName, state State) error {
	if state.Credential == nil && state.Err == nil {
		return status.Errorf(codes.Unavailable, "the cluster has not yet supplied the first certificate of %s and its roots", name)
	} else if state.Credential == nil {
		return status.Errorf(codes.Unavailable, "%s has no certificate: %v", name, state.Err)
	}
	rejected := submit.FindRejection(state.Err)
	switch err := revocation.CheckCertificate(state.RevocationList, name, state.Credential.Leaf, state.estimateTime()); {
	case err == nil:
		return nil
	case errors.Is(err, revocation.ErrRevoked):
		return status.Error(codes.PermissionDenied, err.Error())
	case errors.Is(err, revocation.ErrRetired) && rejected != nil && rejected.Refusal.Code == schema.Unauthorized:
		// The replacement of a root empties the CRL, so only the refusal of the renewal still shows a revocation.
		return status.Errorf(codes.PermissionDenied, "%v, and its renewal is refused: %v", err, rejected)
	default:
		return status.Error(codes.Unavailable, err.Error())
	}
}

// buildBundlesResponse needs no usable certificate, since a revoked caller still verifies its peers. Without a
// credential it needs a CRL from a replica: the bundle of the state file may be older than the caller's.
func buildBundlesResponse(instances []Instance, states []State) (*workload.X509BundlesResponse, error) {
	if slices.ContainsFunc(states, func(state State) bool { return state.IsStarting }) {
		return nil, errResponseDeferred
	}
	for _, state := range states {
		var certificate *x509.Certificate // Its URI has the trust domain.
		switch list := state.RevocationList; {
		case state.Credential != nil:
			certificate = state.Credential.Leaf
		case list != nil && list.Receipt != nil:
			certificate = list.Bundle.Roots[0].Certificate
		default:
			continue
		}
		response := &workload.X509BundlesResponse{Bundles: map[string][]byte{"spiffe://" + certificate.URIs[0].Host: encodeCertificates(selectBundle(states).ListCertificates())}}
		return response, addRevocationLists(response, &response.Crl, instances, states)
	}
	return nil, status.Error(codes.Unavailable, "no certificate has been issued yet")
}

func trustsRSA(state State) bool { return state.Bundle != nil && state.Bundle.TrustsRSA }

// selectBundle returns the newest bundle in states, or nil. A trust domain has one bundle for each caller, so
// the result has the RSA roots if any instance trusts them.
func selectBundle(states []State) (newest *verify.Bundle) {
	for _, state := range states {
		if bundle := state.Bundle; bundle != nil && (newest == nil || bundle.Version > newest.Version || bundle.Version == newest.Version && bundle.TrustsRSA) {
			newest = bundle
		}
	}
	if slices.ContainsFunc(states, trustsRSA) {
		return newest.WithRSA()
	}
	return newest
}

// addRevocationLists sets field, which is in response, to the CRL of each root from the newest list in states.
// It fails if a caller that checks revocations would get no CRL, or if the CRL would make a default client drop the response.
func addRevocationLists(response proto.Message, field *[][]byte, instances []Instance, states []State) error {
	if slices.ContainsFunc(instances, func(instance Instance) bool { return !instance.OmitsRevocationList }) {
		var newest *revocation.List
		for _, state := range states {
			if list := state.RevocationList; list != nil && (newest == nil || list.Number.Cmp(newest.Number) > 0) {
				newest = list
			}
		}
		if slices.ContainsFunc(states, trustsRSA) {
			newest = revocation.WithRSA(newest)
		}
		if newest == nil {
			return status.Error(codes.Unavailable, "no replica has supplied a CRL")
		}
		for _, list := range newest.ListAll() {
			*field = append(*field, list.Raw)
		}
	}
	if size := proto.Size(response); size > maxResponseSize && *field != nil {
		return status.Errorf(codes.ResourceExhausted, "the response has %d bytes with the CRL, and gRPC allows %d; "+
			"set service.workload.omit_crl on each instance of this caller, and read crl.pem if it checks revocations", size, maxResponseSize)
	}
	return nil
}

func encodeCertificates(certificates []*x509.Certificate) (der []byte) {
	for _, certificate := range certificates {
		der = append(der, certificate.Raw...)
	}
	return der
}
