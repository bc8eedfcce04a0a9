package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/agent/claimapi"
	"github.com/lomafreight/septet/internal/agent/consul"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/agent/unixsocket"
	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/internal/base/textfile"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxAPIConnectionsPerUser covers the claims of a user, and their connections to the Workload API.
	maxAPIConnectionsPerUser = 4096
	maxClaimRequestSize      = 4 << 10
	claimRequestTimeout      = 10 * time.Second
)

// connectionKey has the net.Conn of a request in its context.
type connectionKey struct{}

// A claimServer serves package claimapi until lifetime, which is that of the agent, is done.
type claimServer struct {
	*agent
	lifetime  context.Context
	allowance allowanceCache
	// trustStreams maps a trustStreamKey to its latest *trustStream.
	trustStreams sync.Map
}

// serveClaims is the component that gives instances to the processes that the [[claim]] rules allow.
func (a *agent) serveClaims(ctx context.Context) error {
	s, routes := &claimServer{agent: a, lifetime: ctx}, http.NewServeMux()
	routes.HandleFunc("POST "+claimapi.ClaimsPath, s.handleClaim)
	routes.HandleFunc("POST "+claimapi.TrustPath, s.handleTrust)
	routes.HandleFunc("POST "+claimapi.WorkloadAPIPath, s.handleWorkloadAPI)
	server := &http.Server{
		Handler: routes, ReadTimeout: claimRequestTimeout, MaxHeaderBytes: maxClaimRequestSize, ErrorLog: slog.NewLogLogger(a.logger.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
	}
	defer server.Close()
	startReclaimTimeout := sync.OnceFunc(func() {
		a.claims.reservationDeadline = time.Now().Add(reservationTimeout)
		time.AfterFunc(reclaimTimeout, func() {
			a.claims.endReservations(func(holder claimHolder) bool { return holder.Process.ID == 0 })
			a.client.SetAwaitsClaims(false)
		})
	})
	return a.maintainSocket(ctx, "agent.api_socket", &a.apiSocketProblem, unixsocket.Config{
		Path: a.host.Agent.APISocket, IsKnown: a.claims.hasRule, MaxConnectionsPerUser: maxAPIConnectionsPerUser,
		Serve: func(listener net.Listener) error {
			startReclaimTimeout()
			return server.Serve(listener)
		},
	})
}

func getConnection(request *http.Request) net.Conn {
	connection, _ := request.Context().Value(connectionKey{}).(net.Conn)
	return connection
}

func getCaller(request *http.Request) unixsocket.Caller {
	caller, _ := getConnection(request).RemoteAddr().(unixsocket.Caller)
	return caller
}

// An updateWriter sends the updates of one response.
type updateWriter struct {
	response http.ResponseWriter
	// sentFiles is nil until the status has been sent.
	sentFiles map[string][]byte
}

func (w *updateWriter) sendUpdate(status int, update claimapi.Update) error {
	if w.sentFiles == nil {
		w.response.Header().Set("Content-Type", "application/x-ndjson")
		w.response.WriteHeader(status)
	}
	return errors.Join(json.NewEncoder(w.response).Encode(update), http.NewResponseController(w.response).Flush())
}

func (w *updateWriter) sendError(err error) {
	status := http.StatusServiceUnavailable
	if refusal, isRefusal := errors.AsType[*claimapi.StatusError](err); isRefusal {
		status = refusal.Status
	} else if submit.FindRejection(err) != nil {
		status = http.StatusForbidden
	}
	_ = w.sendUpdate(status, claimapi.Update{Error: err.Error()}) // It fails only if the caller has disconnected.
}

// sendFilesAndWait sends those that differ from the last call's. If there are any, it then waits for minWriteInterval, so
// that a series of revocations costs each response one CRL a second.
func (w *updateWriter) sendFilesAndWait(ctx context.Context, files map[string][]byte) (err error) {
	update := claimapi.Update{Files: map[string]string{}}
	for name, content := range files {
		if string(content) != string(w.sentFiles[name]) {
			update.Files[name] = string(content)
		}
	}
	if len(update.Files) > 0 {
		err = w.sendUpdate(http.StatusOK, update)
	}
	w.sentFiles = files
	if len(update.Files) > 0 && err == nil {
		select {
		case <-time.After(minWriteInterval):
		case <-ctx.Done():
		}
	}
	return err
}

func (s *claimServer) handleClaim(response http.ResponseWriter, request *http.Request) {
	output := &updateWriter{response: response}
	settings, service, err := decodeClaimRequest(http.MaxBytesReader(response, request.Body, maxClaimRequestSize))
	if err != nil {
		output.sendError(refuseClaim(http.StatusBadRequest, "%v", err))
		return
	}
	controller := http.NewResponseController(response)
	_ = controller.SetReadDeadline(time.Time{}) // It fails only if the caller has disconnected.
	held := &claim{caller: getCaller(request), name: service.InstanceName(), extraNames: service.ExtraNames}
	held.isRepeated = request.Header.Get(claimapi.RepeatHeader) == "true"
	if request.Header.Get(claimapi.UntilExitHeader) == "true" {
		held.process = unixsocket.IdentifyProcess(getConnection(request))
	}
	if err := s.admitClaim(request.Context(), held); err != nil {
		if _, isRefusal := errors.AsType[*claimapi.StatusError](err); isRefusal {
			s.claims.cancelReservation(held)
		}
		output.sendError(err)
		return
	}
	// A caller that does not read must not keep an instance that it has lost.
	stop := context.AfterFunc(held.ctx, func() { _ = controller.SetWriteDeadline(time.Now().Add(time.Second)) })
	err = s.holdInstance(held, service, settings.OmitCRL, output)
	stop()
	s.client.AwaitRelease(held.name, func() { s.claims.finishRelease(held) })
	s.claims.remove(held, true)
	if request.Context().Err() != nil { // A caller that has only shut down its output awaits the end of the response.
		select {
		case <-held.released:
		case <-time.After(claimapi.ReleaseTimeout):
		case <-s.lifetime.Done():
		}
	}
	output.sendError(err)
}

// admitClaim adds held to the claims, unless a rule or a limit forbids that.
func (s *claimServer) admitClaim(ctx context.Context, held *claim) (err error) {
	if err := s.claims.checkRules(held); err != nil { // This refusal needs no quorum.
		return err
	}
	if held.isInherited, err = s.client.CheckInherited(ctx, held.name); err != nil {
		return err
	}
	if !held.isInherited {
		getAllowance := func() (int64, error) { return s.allowance.getAllowance(ctx, s.client) }
		if err := s.claims.checkAllowance(held.caller.UserID, time.Now(), getAllowance); err != nil {
			return err
		}
	}
	return s.claims.add(ctx, held)
}

// decodeClaimRequest reads all of body, after which the server notices the end of the connection.
func decodeClaimRequest(body io.Reader) (request claimapi.Request, service config.Service, err error) {
	encoded, err := io.ReadAll(body)
	if err != nil {
		return request, service, fmt.Errorf("read the request: %w", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(textfile.ApplyByteOrderMark(encoded)))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		return request, service, fmt.Errorf("decode the request: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return request, service, errors.New("the request has data after its JSON object")
	}
	service, err = request.Normalize()
	return request, service, err
}

// holdInstance keeps service in the registry, and returns why the claim has ended.
func (s *claimServer) holdInstance(held *claim, service config.Service, omitsCRL bool, output *updateWriter) error {
	name, update := service.InstanceName(), s.instances.newUpdate(claimSource)
	if s.consulRegistry != nil && consul.IsInstanceID(name.Instance) { // The end of the claim would release the registration.
		return refuseClaim(http.StatusConflict, "instance ID %s has the form that is reserved for registrations through Consul's API", name.Instance)
	}
	if s.lifetime.Err() != nil { // The stop may have ended the claim of a running command.
		return errors.New("the agent is stopping")
	}
	if err := s.checkForeignEndpoint(held.ctx, name); err != nil {
		return err
	}
	update.Upsert(service, 0)
	if err := update.Commit(s.lifetime); err != nil {
		return refuseClaim(http.StatusConflict, "%v", err)
	}
	defer func() {
		held.workloads.Update(nil, []schema.InstanceName{name})
		if s.lifetime.Err() == nil { // A restart of the agent withdraws nothing, since the caller claims the instance again.
			update := s.instances.newUpdate(claimSource)
			update.Remove(name)
			_ = update.Commit(s.lifetime) // A removal does not fail.
		}
	}()
	replacedErr := refuseClaim(http.StatusConflict, "instance %s is in the agent's configuration", name)
	i := s.instances.getInstance(name)
	if i == nil || i.source != claimSource {
		return replacedErr
	}
	if i.startErr != nil {
		return i.startErr
	}
	i.getLogger().Info("instance claimed", "caller", held.caller.String())
	held.workloads.Update([]workloadapi.Instance{{
		Name: name, UserID: workloadapi.AnyID, GroupID: workloadapi.AnyID, OmitsRevocationList: omitsCRL, GetState: i.getWorkloadState,
	}}, nil)
	// A command that has outlasted a restart keeps its name while its next certificate waits for the host's allowance.
	if _, err := i.identity.WaitForCredential(held.ctx); err != nil && (!held.isInherited || !peers.IsRejected(err, schema.QuotaExceeded)) {
		if rejected := submit.FindRejection(err); rejected != nil && schema.IsHeldInstanceReason(rejected.Refusal.Reason, name) {
			return refuseClaim(http.StatusConflict, "%v", err)
		}
		return err
	}
	for held.ctx.Err() == nil {
		state, changed := i.getWorkloadState()
		if i.getLifecycle() == stopped {
			return replacedErr
		}
		if state.Credential != nil {
			held.recordCertificate(state.Credential.Leaf, time.Now())
			if err := s.sendState(held, state, output); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-held.ctx.Done():
		}
	}
	return context.Cause(held.ctx)
}

// checkForeignEndpoint refuses, under state version 4, an instance whose endpoint the claim would replace.
func (s *claimServer) checkForeignEndpoint(ctx context.Context, name schema.InstanceName) error {
	if claimapi.IsGeneratedID(name.Instance) {
		return nil
	}
	address, err := s.client.FindForeignEndpoint(ctx, name)
	if address != "" {
		return refuseClaim(http.StatusConflict, "instance %s already has the endpoint %s; choose another ID, or end its process or use `septet name deregister`", name, address)
	}
	return err
}

func (s *claimServer) sendState(held *claim, state workloadapi.State, output *updateWriter) error {
	credential := *state.Credential
	credential.Bundle = state.Bundle
	files, err := credentials.Encode(&credential, s.client.Chain())
	if err != nil {
		return err
	}
	files[credentials.RevocationListFile] = s.revocationFiles.encodeList(state.RevocationList)
	return output.sendFilesAndWait(held.ctx, files)
}

func (s *claimServer) handleWorkloadAPI(response http.ResponseWriter, request *http.Request) {
	caller, name := getCaller(request), schema.InstanceName{Service: request.PathValue("service"), Instance: request.PathValue("instance")}
	if held := s.claims.find(name); held != nil && held.caller == caller {
		s.serveWorkloads(held.ctx, response, &held.workloads)
	} else if stream := s.findTrustStream(caller, name); stream != nil {
		s.serveWorkloads(stream.ctx, response, &stream.workloads)
	} else {
		(&updateWriter{response: response}).sendError(refuseClaim(http.StatusForbidden, "%s holds no instance %q", caller, name))
	}
}

// serveWorkloads serves the Workload API on the connection of response, until that is closed or ctx is done.
func (s *claimServer) serveWorkloads(ctx context.Context, response http.ResponseWriter, workloads *workloadapi.Index) {
	connection, _, err := http.NewResponseController(response).Hijack()
	if err != nil {
		return
	}
	// A failure of either call ends the server's handshake.
	_ = connection.SetDeadline(time.Time{})
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", claimapi.WorkloadAPIProtocol)
	server, listener := workloadapi.NewServer(workloads, s.jwts), newConnectionListener(connection)
	defer server.Stop()
	defer listener.Close()
	defer context.AfterFunc(ctx, server.Stop)()
	_ = server.Serve(listener) // It returns when the connection is closed.
}

// A connectionListener is a connection and the listener that accepts only it. Closing either closes both.
type connectionListener struct {
	net.Conn
	isAccepted bool
	closed     chan struct{}
	markClosed func()
}

func newConnectionListener(connection net.Conn) *connectionListener {
	l := &connectionListener{Conn: connection, closed: make(chan struct{})}
	l.markClosed = sync.OnceFunc(func() { close(l.closed) })
	return l
}

func (l *connectionListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		<-l.closed
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l, nil
}

func (l *connectionListener) Addr() net.Addr { return l.LocalAddr() }

func (l *connectionListener) Close() error {
	l.markClosed()
	return l.Conn.Close()
}
