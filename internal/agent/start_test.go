package agent

import (
	"context"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A messageHandler is a slog.Handler that takes only each record's message.
type messageHandler func(message string)

func (h messageHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h messageHandler) WithAttrs([]slog.Attr) slog.Handler       { return h }
func (h messageHandler) WithGroup(string) slog.Handler            { return h }

func (h messageHandler) Handle(_ context.Context, record slog.Record) error {
	h(record.Message)
	return nil
}

// The warning about a damaged certificate blocks a start, as a read from a slow disk would.
func TestBlockedStartsDelayNoLaterInstance(t *testing.T) {
	t.Parallel()
	const blockedCount, instanceCount = 20, 2 * maxConcurrentStarts
	c, host := newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey()), new(config.Host)
	_, err := c.GetHead(t.Context())
	testutil.RequireNoError(t, err)
	for index := range instanceCount {
		files := &config.Files{Directory: t.TempDir()}
		host.Services = append(host.Services, config.Service{Name: "web", Instance: "w" + strconv.Itoa(index), KeyType: "p256", Files: files})
		if index < blockedCount {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(files.Directory, credentials.CertificateFile), []byte("damaged"), 0o644))
		}
	}
	blocked, unblockStarts := context.WithCancel(t.Context())
	defer unblockStarts()
	var waitingCount atomic.Int64
	getStatus := runWithStatusListener(t, newAgent(host, c, slog.New(messageHandler(func(message string) {
		if message == "ignoring the stored credential" {
			waitingCount.Add(1)
			<-blocked.Done()
		}
	}))))
	waitUntil(t, "all starts with a damaged certificate are blocked", func() bool { return waitingCount.Load() == blockedCount })
	for _, service := range host.Services[blockedCount:] {
		waitForFiles(t, c, service.Files.Directory, 0)
	}
	unblockStarts()
	waitUntil(t, "the agent is ready", func() bool { return getStatus().Ready })
	for index, status := range getStatus().Instances {
		if expected := host.Services[index].InstanceName(); status.InstanceName != expected {
			t.Errorf("instance %d is %s, expected %s", index, status.InstanceName, expected)
		}
	}
}

// Written with the old CRL, the files would keep it for minWriteInterval, and be synced twice.
func TestFirstCertificateAfterAnOutageWaitsForTheNewRevocationList(t *testing.T) {
	start := time.Now()
	issuedAt := start.Add(10 * time.Second)
	makeList := func(nextUpdate time.Time, receipt *schema.Receipt) *client.RevocationList {
		return &client.RevocationList{RevocationList: &x509.RevocationList{NextUpdate: nextUpdate}, Receipt: receipt}
	}
	for name, test := range map[string]struct {
		list          *client.RevocationList
		expectedDelay time.Duration
	}{
		"stored":  {makeList(start.Add(time.Hour), nil), revocationListTimeout},
		"expired": {makeList(start, new(schema.Receipt)), revocationListTimeout},
		"new":     {makeList(start.Add(time.Hour), new(schema.Receipt)), 0},
	} {
		d := &delivery{instance: new(instance)}
		if delay := d.computeDelay(snapshot{certificate: certificateSummary{index: 1, notAfter: start.Add(-time.Hour)}}, start); delay != expiredCertificateDelay {
			t.Errorf("the expired certificate has a delay of %v, expected %v", delay, expiredCertificateDelay)
		}
		d.instance.renewalCount.Add(1)
		renewed := snapshot{certificate: certificateSummary{index: 2, notAfter: start.Add(time.Hour)}, revocationList: test.list}
		first, second := d.computeDelay(renewed, issuedAt), d.computeDelay(renewed, issuedAt.Add(revocationListTimeout))
		if first != test.expectedDelay || second != 0 {
			t.Errorf("%s CRL: the delays are %v and %v, expected %v and 0", name, first, second, test.expectedDelay)
		}
	}
}

// A write for the CRL alone would delay the new certificate by minWriteInterval.
func TestAgentThatRanThroughAnOutageWritesTheNewCertificateFirst(t *testing.T) {
	now := time.Now()
	expired := certificateSummary{index: 1, notAfter: now.Add(-time.Hour)}
	d := &delivery{instance: new(instance), writtenCertificate: expired}
	d.instance.renewalCount.Add(1)
	current := snapshot{certificate: expired, revocationList: &client.RevocationList{RevocationList: &x509.RevocationList{NextUpdate: now.Add(time.Hour)}, Receipt: new(schema.Receipt)}}
	first, second := d.computeDelay(current, now), d.computeDelay(current, now.Add(expiredCertificateDelay))
	if first != expiredCertificateDelay || second != 0 {
		t.Errorf("the new CRL has the delays %v and %v, expected %v and 0", first, second, expiredCertificateDelay)
	}
	d.nextWriteTime = now.Add(minWriteInterval)
	current.certificate.index++ // By a local clock that is far ahead, even the successor has expired.
	if delay := d.computeDelay(current, now); delay != 0 {
		t.Errorf("the successor has a delay of %v, expected 0", delay)
	}
}

// After an outage the reply with a certificate precedes the sync that announces the CRL of its batch.
func TestRenewalWaitsForARevocationListThatOutlastsIt(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		listValidity, writtenValidity, expectedDelay time.Duration
	}{
		{20 * time.Minute, 20 * time.Minute, supersededListTimeout},
		{20 * time.Minute, 6 * time.Second, 3 * time.Second},
		{20 * time.Minute, -time.Second, revocationListTimeout},
		{45 * time.Minute, 20 * time.Minute, 0},
	} {
		list := &client.RevocationList{RevocationList: &x509.RevocationList{NextUpdate: now.Add(test.listValidity)}, Receipt: new(schema.Receipt)}
		d := &delivery{instance: new(instance), writtenCertificate: certificateSummary{index: 1, notAfter: now.Add(test.writtenValidity)}}
		d.instance.renewalCount.Add(1)
		renewed := snapshot{certificate: certificateSummary{2, now, now.Add(time.Hour)}, revocationList: list}
		if first, second := d.computeDelay(renewed, now), d.computeDelay(renewed, now.Add(test.expectedDelay)); first != test.expectedDelay || second != 0 {
			t.Errorf("%+v: the delays are %v and %v, expected expectedDelay and 0", test, first, second)
		}
	}
}

func TestRenewalIsWrittenBeforeTheWrittenCertificateExpires(t *testing.T) {
	now := time.Now()
	for cause, listValidity := range map[string]time.Duration{"write interval": time.Hour, "superseded CRL": time.Minute, "expired CRL": -time.Second} {
		for _, writtenValidity := range []time.Duration{100 * time.Millisecond, minWriteInterval, revocationListTimeout} {
			list := &client.RevocationList{RevocationList: &x509.RevocationList{NextUpdate: now.Add(listValidity)}, Receipt: new(schema.Receipt)}
			d := &delivery{instance: new(instance), writtenCertificate: certificateSummary{index: 1, notAfter: now.Add(writtenValidity)}, nextWriteTime: now.Add(minWriteInterval)}
			d.instance.renewalCount.Add(1)
			if delay := d.computeDelay(snapshot{certificate: certificateSummary{2, now, now.Add(time.Hour)}, revocationList: list}, now); delay >= writtenValidity {
				t.Errorf("%s: the delay is %v, and the written certificate expires in %v", cause, delay, writtenValidity)
			}
		}
	}
}

func TestFirstFilesHaveTheLatestRevocationList(t *testing.T) {
	t.Parallel()
	cluster := mockcluster.Start(t, time.Hour)
	superseded, err := newTestClient(t, cluster, client.GenerateSigningKey()).GetRevocationList(t.Context())
	testutil.RequireNoError(t, err)
	cluster.Revoke(1000)
	cluster.SetFault(func(call mockcluster.Call) {
		switch message, isList := call.Message.(*protocol.GetRevocationList); {
		case !isList:
			call.Serve(call.Reply)
		case message.Query.BaseIndex == 0 && message.Query.MinIndex <= superseded.Number.Int64():
			call.Reply(&protocol.Committed{Receipt: *superseded.Receipt, Signed: superseded.Raw})
		default: // The certificate arrives before the latest CRL.
			call.Serve(func(reply protocol.Message) { time.AfterFunc(time.Second, func() { call.Reply(reply) }) })
		}
	}, 1, 2, 3, 4, 5, 6, 7)
	directory := t.TempDir()
	host := &config.Host{Services: []config.Service{makeFileService("a", directory)}}
	getStatus := runWithStatusListener(t, newTestAgent(host, newTestClient(t, cluster, client.GenerateSigningKey())))
	var content []byte
	waitUntil(t, "the agent has written a CRL", func() bool {
		status := getStatus()
		if status.Ready && status.RevocationList.Index == superseded.Number.Int64() {
			t.Fatal("the agent is ready with the superseded CRL")
		}
		content, err = os.ReadFile(filepath.Join(directory, credentials.RevocationListFile))
		return err == nil
	})
	lists, err := credentials.DecodeRevocationLists(content)
	testutil.RequireNoError(t, err)
	if count := countEntries(lists[0]); count != 1 {
		t.Errorf("the first CRL has %d entries, expected 1", count)
	}
}
