package blocking

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestChainDownloadWritesALinearNumberOfLinks(t *testing.T) {
	const linkCount = 10 * protocol.MaxLinksPerReply
	log := verifytest.NewLog(4)
	for log.Chain.Epoch() < linkCount {
		log.RotateKey(1)
	}
	trust, err := newTrustStore(&Config{GenesisHash: log.Chain.GenesisHash(), StateFile: filepath.Join(t.TempDir(), "state"), Logger: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	var writtenLinkCount uint64
	for hasMore := true; hasMore; {
		call, previous := trust.newChainCall(), trust.savedChain
		links := log.Chain.LinksFrom(call.Epoch)
		hasMore, err = trust.applyChainReply(call, &protocol.ChainReply{Genesis: log.Chain.Genesis(), Links: links[:min(len(links), protocol.MaxLinksPerReply)]})
		if err != nil {
			t.Fatal(err)
		}
		if trust.savedChain != previous {
			writtenLinkCount += trust.savedChain.Epoch()
		}
	}
	if savedCount := trust.savedChain.Epoch(); savedCount != linkCount || writtenLinkCount > 3*linkCount {
		t.Errorf("%d links are saved after writing %d, expected %d after at most %d", savedCount, writtenLinkCount, linkCount, 3*linkCount)
	}
}

// Any state file leaves a client that starts, and that trusts only what the members have signed.
func FuzzStateFile(f *testing.F) {
	log := verifytest.NewLog(4)
	f.Add(wire.Marshal(&storedTrust{chain: log.Chain.Marshal()}))
	dropped := log.Fork()
	dropped.Commit()
	log.RotateKey(1)
	log.Commit()
	f.Add(wire.Marshal(&storedTrust{chain: log.Chain.Marshal(), head: log.Head}))
	f.Add(wire.Marshal(&storedTrust{chain: log.Chain.Marshal(), head: dropped.Commit()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		config := &Config{GenesisHash: log.Chain.GenesisHash(), StateFile: filepath.Join(t.TempDir(), "state"), Logger: slog.New(slog.DiscardHandler)}
		err := os.WriteFile(config.StateFile, data, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		trust, err := newTrustStore(config)
		if err != nil {
			t.Fatal(err)
		}
		if trust.chain != nil {
			_, err = log.Chain.Extend(trust.chain.LinksFrom(0))
		}
		if err == nil && trust.head != nil {
			err = trust.chain.VerifyHead(trust.head)
		}
		if err != nil {
			t.Fatalf("the client trusts an invalid chain or head: %v", err)
		}
	})
}

func openTrustStore(t *testing.T, log *verifytest.Log, path string) *trustStore {
	return testutil.Must(newTrustStore(&Config{GenesisHash: log.Chain.GenesisHash(), StateFile: path, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}))
}

// commitAndSave gives trust the chain of log and a new head.
func commitAndSave(trust *trustStore, log *verifytest.Log) {
	trust.observeChain(log.Chain)
	trust.observeHead(log.Commit())
	trust.save()
}

func expectStateFile(t *testing.T, log *verifytest.Log, path string) {
	t.Helper()
	stored := openTrustStore(t, log, path)
	if stored.chain.Epoch() != log.Chain.Epoch() || stored.head.Tree != log.Head.Tree {
		t.Errorf("the state file has epoch %d and size %d, expected %d and %d", stored.chain.Epoch(), stored.head.Size, log.Chain.Epoch(), log.Head.Size)
	}
}

func TestStaleProcessDoesNotShortenTheStateFile(t *testing.T) {
	log, path := verifytest.NewLog(4), filepath.Join(t.TempDir(), "state")
	stale, current, staleLog := openTrustStore(t, log, path), openTrustStore(t, log, path), log.Fork()
	log.RotateKey(1)
	log.RotateKey(2)
	commitAndSave(current, log)
	for range 2 { // The first save must not make the file its own.
		commitAndSave(stale, staleLog)
		expectStateFile(t, log, path)
	}
}

func TestStateFileFollowsARecoveryThatOnlyOneProcessHasSeen(t *testing.T) {
	log, path := verifytest.NewLog(4), filepath.Join(t.TempDir(), "state")
	stale, current := openTrustStore(t, log, path), openTrustStore(t, log, path)
	commitAndSave(current, log)
	dropped := log.Fork()
	dropped.Commit()
	for range 3 {
		dropped.RotateKey(1)
	}
	commitAndSave(stale, dropped)
	testutil.Must(current.applyRecovery(log.Recover(1, 2, 3, 4)))
	commitAndSave(current, log)
	expectStateFile(t, log, path)
	commitAndSave(stale, dropped)
	expectStateFile(t, log, path)
}
