package agent

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// revokeAfterFirstWrite starts an agent with files, and returns its client once the cluster has a second CRL.
func revokeAfterFirstWrite(t *testing.T, files *config.Files) *blocking.Client {
	host := &config.Host{Services: []config.Service{{Name: "web", Instance: "w1", KeyType: "p256", Files: files}}}
	cluster := mockcluster.Start(t, time.Hour)
	c, err := blocking.New(blocking.Config{
		GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey(), RevocationInterval: 20 * time.Millisecond,
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(c.Close)
	runWithStatusListener(t, newTestAgent(host, c))
	cluster.Revoke(waitForFiles(t, c, files.Directory, 0).Receipt.Index + 1000)
	return c
}

func TestReloadPauseDelaysACertificateToo(t *testing.T) {
	now := time.Now()
	list := &client.RevocationList{RevocationList: &x509.RevocationList{NextUpdate: now.Add(time.Hour)}, Receipt: new(schema.Receipt)}
	for lifetime, expectedPause := range map[time.Duration]time.Duration{time.Hour: reloadPause, 20 * time.Second: 2 * time.Second} {
		d := &delivery{instance: &instance{unwrittenSince: now}, writtenCertificate: certificateSummary{1, now, now.Add(lifetime)}}
		d.instance.renewalCount.Add(1)
		d.startReloadPause(now)
		for _, certificate := range []certificateSummary{d.writtenCertificate, {2, now, now.Add(lifetime)}} {
			if delay := d.computeDelay(snapshot{certificate: certificate, revocationList: list}, now); delay != expectedPause {
				t.Errorf("lifetime %v: the write of certificate %d has a delay of %v, expected %v", lifetime, certificate.index, delay, expectedPause)
			}
		}
		if excluded := d.instance.unwrittenSince.Sub(now); excluded != expectedPause {
			t.Errorf("lifetime %v: %v do not count towards maxWriteDelay, expected %v", lifetime, excluded, expectedPause)
		}
	}
}

// A server that reload_command restarts serves only between the end of one run and the start of the next.
func TestRevocationsLeaveAPauseAfterAReloadCommand(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	files := &config.Files{
		Directory:     filepath.Join(directory, "tls"),
		ReloadCommand: []string{"sh", "-c", "date +%s >>../times; sleep 2; date +%s >>../times"},
	}
	c := revokeAfterFirstWrite(t, files)

	var times []string
	waitUntil(t, "the command has ended twice", func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, "times"))
		times = strings.Fields(string(content))
		return len(times) >= 4
	})
	firstEnd, secondStart := testutil.Must(strconv.Atoi(times[1])), testutil.Must(strconv.Atoi(times[2]))
	if pause := time.Duration(secondStart-firstEnd) * time.Second; pause < reloadPause {
		t.Errorf("the pause between two runs is %v, expected at least %v", pause, reloadPause)
	}
	waitForFiles(t, c, files.Directory, 1)
}
