package workloadapi

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spiffe/go-spiffe/v2/bundle/jwtbundle"
	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	"github.com/spiffe/go-spiffe/v2/spiffeid"
	"github.com/spiffe/go-spiffe/v2/svid/jwtsvid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/lomafreight/septet/internal/agent/jwt"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// otherServiceTimeout bounds how long the JWT of a caller's first service waits for those of its other services.
const otherServiceTimeout = time.Second

// A jwtResult has an SVID or an error.
type jwtResult struct {
	svid *workload.JWTSVID
	err  error
}

// FetchJWTSVID fails if the first selected instance gets no JWT, and omits any other without one.
func (s service) FetchJWTSVID(ctx context.Context, request *workload.JWTSVIDRequest) (*workload.JWTSVIDResponse, error) {
	instances, states, err := s.waitForInstances(ctx)
	if err != nil {
		return nil, err
	}
	if err := schema.ValidateAudiences(request.Audience); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	bundle, err := findFetchedBundle(states)
	if err != nil {
		return nil, err
	}
	var ids []string
	indexesByID := map[string][]int{}
	for index, instance := range instances {
		if id := pki.FormatSPIFFEID(getTrustDomain(bundle), instance.Name.Service); request.SpiffeId == "" || request.SpiffeId == id {
			if indexesByID[id] == nil {
				ids = append(ids, id)
			}
			indexesByID[id] = append(indexesByID[id], index)
		}
	}
	if len(ids) == 0 {
		return nil, status.Errorf(codes.PermissionDenied, "no service of the caller has the SPIFFE ID %q", request.SpiffeId)
	}
	indexesByID[ids[0]] = indexesByID[ids[0]][:1]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make([]chan jwtResult, len(ids))
	for order, id := range ids {
		results[order] = make(chan jwtResult, 1)
		go func() {
			var err error
			for _, index := range indexesByID[id] {
				var token string
				if token, err = s.getJWT(ctx, instances[index].Name, states[index], bundle, request.Audience); err == nil {
					results[order] <- jwtResult{svid: &workload.JWTSVID{SpiffeId: id, Svid: token, Hint: instances[index].Name.String()}}
					return
				}
			}
			results[order] <- jwtResult{err: err}
		}()
	}
	first := <-results[0]
	if first.err != nil {
		return nil, first.err
	}
	defer time.AfterFunc(otherServiceTimeout, cancel).Stop() // The cache continues the requests.
	response := &workload.JWTSVIDResponse{Svids: []*workload.JWTSVID{first.svid}}
	for _, pending := range results[1:] {
		if result := <-pending; result.err == nil {
			response.Svids = append(response.Svids, result.svid)
		}
	}
	return response, nil
}

// getJWT requires a usable certificate, so that a revocation also ends the JWTs in the cache.
func (s service) getJWT(ctx context.Context, name schema.InstanceName, state State, bundle *verify.Bundle, audiences []string) (string, error) {
	if err := checkCredential(name, state); err != nil {
		return "", err
	}
	token, err := s.jwts.GetToken(ctx, name, audiences, bundle)
	if err == nil {
		return token, nil
	}
	code := codes.Unavailable
	switch rejected := submit.FindRejection(err); {
	case errors.Is(err, blocking.ErrNoJWTKey):
		code = codes.FailedPrecondition
	case errors.Is(err, jwt.ErrTooManyAudiences), rejected != nil && rejected.Refusal.Code == schema.QuotaExceeded:
		code = codes.ResourceExhausted
	case rejected != nil && rejected.Refusal.Code == schema.Unauthorized:
		code = codes.PermissionDenied
	}
	return "", status.Errorf(code, "no JWT for %s: %v", name, err)
}

func (s service) FetchJWTBundles(_ *workload.JWTBundlesRequest, stream grpc.ServerStreamingServer[workload.JWTBundlesResponse]) error {
	return streamResponses(stream, s.index, func(_ []Instance, states []State) (*workload.JWTBundlesResponse, error) {
		bundle, err := findFetchedBundle(states)
		if slices.ContainsFunc(states, isStarting) {
			return nil, errResponseDeferred
		} else if err != nil {
			return nil, err
		}
		return &workload.JWTBundlesResponse{Bundles: map[string][]byte{"spiffe://" + getTrustDomain(bundle): jwt.EncodeKeySet(bundle)}}, nil
	})
}

func (s service) ValidateJWTSVID(ctx context.Context, request *workload.ValidateJWTSVIDRequest) (*workload.ValidateJWTSVIDResponse, error) {
	_, states, err := s.waitForInstances(ctx)
	if err != nil {
		return nil, err
	}
	if request.Audience == "" || request.Svid == "" {
		return nil, status.Error(codes.InvalidArgument, "the request needs both audience and svid")
	}
	bundle, err := findFetchedBundle(states)
	if err != nil {
		return nil, err
	}
	domain, err := spiffeid.TrustDomainFromString(getTrustDomain(bundle))
	if err != nil {
		return nil, status.Errorf(codes.Internal, "parse the trust domain: %v", err)
	}
	svid, err := jwtsvid.ParseAndValidate(request.Svid, jwtbundle.FromJWTAuthorities(domain, jwt.ListPublicKeys(bundle)), []string{request.Audience})
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	claims, err := structpb.NewStruct(svid.Claims)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "convert the claims: %v", err)
	}
	return &workload.ValidateJWTSVIDResponse{SpiffeId: svid.ID.String(), Claims: claims}, nil
}

func isStarting(state State) bool { return state.IsStarting || state.IsConfirmingList }

// waitForInstances returns the instances of the caller with their states, once none of them is starting.
func (s service) waitForInstances(ctx context.Context) (instances []Instance, states []State, err error) {
	err = watchCaller(ctx, s.index, func(current []Instance, currentStates []State) (isDone bool, _ error) {
		instances, states = current, currentStates
		return !slices.ContainsFunc(states, isStarting), nil
	})
	return instances, states, err
}

// findFetchedBundle returns the latest bundle that a replica has supplied to this process. That of the state file may have a retired key.
func findFetchedBundle(states []State) (bundle *verify.Bundle, _ error) {
	for _, state := range states {
		if list := state.RevocationList; list != nil && list.Receipt != nil && (bundle == nil || list.Bundle.Version > bundle.Version) {
			bundle = list.Bundle
		}
	}
	if bundle == nil {
		return nil, status.Error(codes.Unavailable, "no replica has supplied the JWT keys")
	}
	return bundle, nil
}

func getTrustDomain(bundle *verify.Bundle) string { return bundle.Roots[0].URIs[0].Host }
