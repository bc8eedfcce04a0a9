package agent

import (
	"context"
	"crypto/x509"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spiffe/go-spiffe/v2/workloadapi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestRestartedAgentUsesTheStoredRevocationList(t *testing.T) {
	t.Parallel()
	directory := makeShortDirectory(t)
	cluster, hostKey, members := mockcluster.Start(t, time.Hour), client.GenerateSigningKey(), []schema.MemberID{1, 2, 3, 4, 5, 6, 7}
	files := &config.Files{Directory: filepath.Join(directory, "tls")}
	host := &config.Host{
		Agent:    config.Agent{WorkloadSocket: filepath.Join(directory, "socket")},
		Services: []config.Service{{Name: "web", Instance: "a", KeyType: "p256", Files: files, Workload: new(config.Workload)}},
	}
	startAgent := func() (c *blocking.Client, stopAgent func()) {
		c, err := blocking.New(blocking.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: hostKey, StateFile: filepath.Join(directory, "chain")})
		testutil.RequireNoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- newAgent(host, c, slog.New(slog.DiscardHandler)).run(ctx) }()
		stopAgent = sync.OnceFunc(func() {
			cancel()
			testutil.RequireNoError(t, <-result)
			c.Close()
		})
		t.Cleanup(stopAgent)
		return c, stopAgent
	}
	c, stopAgent := startAgent()
	revoked := waitForFiles(t, c, files.Directory, 0)
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			call.Reply(mockcluster.Refuse(schema.Unauthorized, "instance web/a is revoked"))
		} else {
			call.Serve(call.Reply)
		}
	}, members...)
	cluster.Revoke(revoked.Receipt.Index)
	waitForFiles(t, c, files.Directory, 1)
	stopAgent()

	cluster.SetFault(func(call mockcluster.Call) { call.Reply(mockcluster.Refuse(schema.Unavailable, "no quorum")) }, members...)
	startAgent()
	var err error
	code := codes.Unavailable // until the socket is open
	for deadline := time.Now().Add(time.Minute); code == codes.Unavailable && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		_, err = workloadapi.FetchX509SVID(t.Context(), workloadapi.WithAddr("unix://"+host.Agent.WorkloadSocket))
		code = status.Code(err)
	}
	if code != codes.PermissionDenied {
		t.Errorf("FetchX509SVID has error %v, expected PermissionDenied", err)
	}
}

func TestRevocationListIsEncodedOnceAndItsExpiryIsReported(t *testing.T) {
	t.Parallel()
	cluster := mockcluster.Start(t, time.Hour)
	cluster.EditLog(func(log *verifytest.Log) { log.Time = schema.TimestampOf(time.Now().Add(-2 * time.Hour)) })
	cluster.Revoke()
	c, err := blocking.New(blocking.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey()})
	testutil.RequireNoError(t, err)
	defer c.Close()
	list, err := c.GetRevocationList(t.Context())
	testutil.RequireNoError(t, err)
	a := newAgent(new(config.Host), c, slog.New(slog.DiscardHandler))
	if first, second := a.revocationFiles.encodeList(list), a.revocationFiles.encodeList(list); &first[0] != &second[0] {
		t.Error("the CRL was encoded twice")
	}
	_, err = a.getRevocationListStatus()
	if err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("error is %v, expected the CRL's expiry", err)
	}
}

func TestRevocationListThatTheWorkloadAPIRefusesIsReported(t *testing.T) {
	list := &client.RevocationList{RevocationList: &x509.RevocationList{Raw: make([]byte, 4<<20)}, Bundle: new(verify.Bundle)}
	for workload, expectedText := range map[*config.Workload]string{nil: "", {OmitCRL: true}: "", {}: "omit_crl"} {
		expectError(t, (&instance{service: &config.Service{Workload: workload}}).checkWorkloadListSize(list), expectedText)
	}
}
