package blocking

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestAddressOfADroppedLinkIsKeptUntilItIsLoggedAgain(t *testing.T) {
	const movedAddress = "moved.test:7000"
	moveMember := func(log *verifytest.Log, address string) {
		log.EndEpoch(func(next *schema.Membership) { next.Members[0].Address = address })
	}
	log := verifytest.NewLog(7)
	log.Commit()
	dropped := log.Fork()
	moveMember(dropped, movedAddress)
	log.Time = dropped.Time + 60_000
	config := Config{
		GenesisHash: log.Chain.GenesisHash(), Replicas: []string{"configured.test:7000"}, StateFile: filepath.Join(t.TempDir(), "state"),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("connection refused") },
	}
	startClient := func() *Client {
		c, err := New(config)
		testutil.RequireNoError(t, err)
		t.Cleanup(c.Close)
		return c
	}
	running := startClient()
	checkAddress := func(isExpected bool) {
		t.Helper()
		running.trust.save()
		for name, c := range map[string]*Client{"running": running, "restarted": startClient()} {
			if isUsed := slices.ContainsFunc(c.replicas.rankReplicas(), func(r *replica) bool { return r.address == movedAddress }); isUsed != isExpected {
				t.Errorf("the %s client uses %s: %t, expected %t", name, movedAddress, isUsed, isExpected)
			}
		}
	}
	running.trust.observeChain(dropped.Chain)
	testutil.RequireNoError(t, running.applyRecovery(log.Recover(4, 5, 6)))
	checkAddress(true)

	for _, address := range []string{movedAddress, "final.test:7000"} {
		moveMember(log, address)
		running.trust.observeChain(log.Chain)
	}
	checkAddress(false)
}
