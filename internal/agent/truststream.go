package agent

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/agent/unixsocket"
	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/schema"
)

// This file gives the roots and the CRL to a process whose claim delivers nothing, since that may still hold a valid certificate.

// A trustStream is one request of claimapi.TrustPath. It holds no instance in the cluster.
type trustStream struct {
	// ctx ends with the connection.
	ctx       context.Context
	workloads workloadapi.Index
}

// A trustStreamKey selects the stream for a connection to the Workload API.
type trustStreamKey struct {
	caller unixsocket.Caller
	name   schema.InstanceName
}

// mayFollowTrust also admits a user whose rule a reload has removed, since its commands keep running.
func (s *claimSet) mayFollowTrust(caller unixsocket.Caller) bool {
	s.mutex.Lock()
	hasClaimed := s.users[caller.UserID] != nil
	s.mutex.Unlock()
	return hasClaimed || s.hasRule(caller)
}

func (s *claimServer) handleTrust(response http.ResponseWriter, request *http.Request) {
	output, caller := &updateWriter{response: response}, getCaller(request)
	settings, service, err := decodeClaimRequest(http.MaxBytesReader(response, request.Body, maxClaimRequestSize))
	if err != nil {
		output.sendError(refuseClaim(http.StatusBadRequest, "%v", err))
		return
	}
	if !s.claims.mayFollowTrust(caller) {
		output.sendError(refuseClaim(http.StatusForbidden, "no [[claim]] in the agent's configuration selects %s", caller))
		return
	}
	_ = http.NewResponseController(response).SetReadDeadline(time.Time{}) // It fails only if the caller has disconnected.
	if service.TrustsRSA() {
		s.client.FollowRSALists()
	}
	// This instance is in no registry and has no Identity, so its state has only the roots and the CRL.
	// The Workload API gives no SVID of either kind for a state without a credential.
	unheld := &instance{agent: s.agent, service: &service, lifecycle: failed, startErr: errors.New("its claim is not held")}
	getState := func() (workloadapi.State, <-chan struct{}) {
		// The channel is read first, so that it reports a confirmation, and the state last, so that the confirmation covers it.
		_, _, changed := unheld.watchSnapshot()
		wasConfirmed := s.client.WasListConfirmed()
		state, _ := unheld.getWorkloadState()
		if list := state.RevocationList; !wasConfirmed || list == nil || list.Receipt == nil { // The caller's files may be newer than any one replica's.
			state = workloadapi.State{IsStarting: state.IsConfirmingList, Err: state.Err}
		}
		return state, changed
	}
	stream, key := &trustStream{ctx: request.Context()}, trustStreamKey{caller, service.InstanceName()}
	go s.client.WatchListState(stream.ctx, func() { unheld.updateSnapshot(func(*snapshot) {}) })
	stream.workloads.Update([]workloadapi.Instance{{
		Name: key.name, UserID: workloadapi.AnyID, GroupID: workloadapi.AnyID, OmitsRevocationList: settings.OmitCRL, GetState: getState,
	}}, nil)
	s.trustStreams.Store(key, stream)
	defer s.trustStreams.CompareAndDelete(key, stream)
	for stream.ctx.Err() == nil {
		state, changed := getState()
		if state.RevocationList != nil && output.sendFilesAndWait(stream.ctx, map[string][]byte{
			credentials.BundleFile:         credentials.EncodeCertificate(state.Bundle.ListCertificates()...),
			credentials.RevocationListFile: s.revocationFiles.encodeList(state.RevocationList),
		}) != nil {
			return
		}
		select {
		case <-changed:
		case <-stream.ctx.Done():
		}
	}
}

// findTrustStream returns nil unless caller has one for name.
func (s *claimServer) findTrustStream(caller unixsocket.Caller, name schema.InstanceName) *trustStream {
	stored, _ := s.trustStreams.Load(trustStreamKey{caller, name})
	stream, _ := stored.(*trustStream)
	return stream
}
