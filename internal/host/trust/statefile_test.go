package trust_test

import (
	"bytes"
	"testing"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/hosttest"
	"github.com/lomafreight/septet/verify/verifytest"
)

func openHost(t *testing.T, log *verifytest.Log, storage hosttest.Storage) *hosttest.Host {
	return hosttest.New(t, host.Config{GenesisHash: log.Chain.GenesisHash(), Replicas: []string{"configured.test:7000"}, Storage: storage})
}

// commitAndSave gives h the chain of log and a new head.
func commitAndSave(h *hosttest.Host, log *verifytest.Log) {
	h.Trust.ObserveChain(log.Chain)
	h.Trust.ObserveHead(log.Commit())
	h.Run(h.Trust.Save)
}

func expectStateFile(t *testing.T, log *verifytest.Log, storage hosttest.Storage) {
	t.Helper()
	stored := openHost(t, log, storage).Trust
	if stored.GetChain().Epoch() != log.Chain.Epoch() || stored.GetHead().Tree != log.Head.Tree {
		t.Errorf("the state file has epoch %d and size %d, expected %d and %d", stored.GetChain().Epoch(), stored.GetHead().Size, log.Chain.Epoch(), log.Head.Size)
	}
}

func TestChainDownloadWritesALinearNumberOfLinks(t *testing.T) {
	const linkCount = 10 * protocol.MaxLinksPerReply
	log, storage := verifytest.NewLog(4), hosttest.Storage{}
	for log.Chain.Epoch() < linkCount {
		log.RotateKey(1)
	}
	h := openHost(t, log, storage)
	var writtenLinkCount uint64
	for hasMore := true; hasMore; {
		call, previous := h.Trust.NewChainCall(), storage[""]
		links := log.Chain.LinksFrom(call.Epoch)
		h.Run(func(done func(error)) {
			reply := &protocol.ChainReply{Genesis: log.Chain.Genesis(), Links: links[:min(len(links), protocol.MaxLinksPerReply)]}
			h.Trust.ApplyChainReply(h.Lifetime, call, reply, func(mayHaveMore bool, err error) {
				hasMore = mayHaveMore
				done(err)
			})
		})
		if !bytes.Equal(storage[""], previous) {
			writtenLinkCount += h.Trust.GetChain().Epoch()
		}
	}
	if savedCount := openHost(t, log, storage).Trust.GetChain().Epoch(); savedCount != linkCount || writtenLinkCount > 3*linkCount {
		t.Errorf("%d links are saved after writing %d, expected %d after at most %d", savedCount, writtenLinkCount, linkCount, 3*linkCount)
	}
}

// Any state file leaves a host that starts, and that trusts only what the members have signed.
func FuzzStateFile(f *testing.F) {
	log := verifytest.NewLog(4)
	f.Add(trust.EncodeStateFile(log.Chain, nil))
	dropped := log.Fork()
	dropped.Commit()
	log.RotateKey(1)
	log.Commit()
	f.Add(trust.EncodeStateFile(log.Chain, log.Head))
	f.Add(trust.EncodeStateFile(log.Chain, dropped.Commit()))
	f.Fuzz(func(t *testing.T, data []byte) {
		store := openHost(t, log, hosttest.Storage{"": data}).Trust
		var err error
		if store.GetChain() != nil {
			_, err = log.Chain.Extend(store.GetChain().LinksFrom(0))
		}
		if err == nil && store.GetHead() != nil {
			err = store.GetChain().VerifyHead(store.GetHead())
		}
		if err != nil {
			t.Fatalf("the host trusts an invalid chain or head: %v", err)
		}
	})
}

func TestStaleProcessDoesNotShortenTheStateFile(t *testing.T) {
	log, storage := verifytest.NewLog(4), hosttest.Storage{}
	stale, current, staleLog := openHost(t, log, storage), openHost(t, log, storage), log.Fork()
	log.RotateKey(1)
	log.RotateKey(2)
	commitAndSave(current, log)
	for range 2 { // The first save must not make the file its own.
		commitAndSave(stale, staleLog)
		expectStateFile(t, log, storage)
	}
}

func TestDeletedStateFileIsRewritten(t *testing.T) {
	log, storage := verifytest.NewLog(4), hosttest.Storage{}
	h := openHost(t, log, storage)
	h.Peers.RememberRelays([]peers.Relay{{Address: "127.0.0.1:1"}})
	commitAndSave(h, log)
	clear(storage)
	h.Run(func(done func(error)) { h.SaveFiles(true, done) })
	expectStateFile(t, log, storage)
	if relays := openHost(t, log, storage).Peers.ListRememberedRelays(); len(relays) != 1 {
		t.Errorf("the relay file has %v, expected one address", relays)
	}
}
