package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/credentials"
	"github.com/lomafreight/septet/internal/mockcluster"
)

// startTestAgent runs an agent without listeners, whose one instance has files in directory.
func startTestAgent(t *testing.T, directory string) (*mockcluster.Cluster, *client.Client) {
	cluster := mockcluster.Start(t, time.Hour)
	c, err := client.New(client.Config{
		GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey(), RevocationInterval: 20 * time.Millisecond,
	})
	requireNoError(t, err)
	t.Cleanup(c.Close)
	host := &config.Host{Services: []config.Service{{Name: "web", Instance: "w1", KeyType: "p256", Files: &config.Files{Directory: directory}}}}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- newAgent(host, c, slog.New(slog.DiscardHandler)).run(ctx) }()
	t.Cleanup(func() {
		cancel()
		requireNoError(t, <-result)
	})
	return cluster, c
}

// waitForFiles returns the credential in directory, once the CRL beside it has revokedCount entries.
func waitForFiles(t *testing.T, c *client.Client, directory string, revokedCount int) *client.Credential {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		generation, chain := credentials.ResolveGeneration(directory), c.Chain()
		if chain == nil {
			continue
		}
		if credential, err := credentials.Load(generation, chain); err == nil && credential.Key != nil {
			if list, err := credentials.LoadRevocationList(generation, credential.Root); err == nil && len(list.RevokedCertificateEntries) == revokedCount {
				return credential
			}
		}
	}
	t.Fatalf("%s holds no credential with a CRL of %d entries", directory, revokedCount)
	return nil
}

func TestNewRevocationListKeepsTheCredentialUnlessItsFilesAreDamaged(t *testing.T) {
	for name, isDamaged := range map[string]bool{"intact": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			cluster, c := startTestAgent(t, directory)
			first := waitForFiles(t, c, directory, 0)
			if isDamaged {
				requireNoError(t, os.Truncate(filepath.Join(directory, credentials.KeyFile), 10))
			}
			cluster.Revoke(first.Receipt.Index + 1000)
			if second := waitForFiles(t, c, directory, 1); second.Leaf.Equal(first.Leaf) == isDamaged {
				t.Errorf("the certificates have the indexes %d and %d", first.Receipt.Index, second.Receipt.Index)
			}
		})
	}
}

func TestUnrelatedKeyIsNotOverwritten(t *testing.T) {
	store := newTestStore(t, config.Files{})
	keyPath := store.getPath(credentials.KeyFile)
	requireNoError(t, os.WriteFile(keyPath, []byte("the only copy"), 0o600))
	err := store.write(makeGeneration(1))
	if content, _ := os.ReadFile(keyPath); err == nil || string(content) != "the only copy" {
		t.Fatalf("the write returned %v and left the key %.20q", err, content)
	}
}
