package transport

import (
	"crypto/tls"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestClientIsRefusedAboveTheStateVersionThatItOffers(t *testing.T) {
	t.Parallel()
	n, service := newEchoNode(t)
	startNodes(n)
	for offer, expected := range map[string]uint16{"none": 3, "septet-state/x": 3, "septet-state/65536": 3, "septet-state/4": 4, "septet-state/900": 900} {
		config := newTLSConfig(alpnClient, nil, checkOptionalCertificate)
		config.NextProtos = append(config.NextProtos, offer)
		testutil.RequireNoError(t, tls.Client(n.dialWithoutTLS(), config).Handshake())
		conn := <-service.accepted
		if refusal := conn.CheckStateVersion(expected); (refusal != nil) != (expected < minClientStateVersion) {
			t.Errorf("the offer %s gives %v at state version %d, expected a refusal only below %d", offer, refusal, expected, minClientStateVersion)
		}
		if refusal := conn.CheckStateVersion(expected + 1); refusal == nil || !strings.Contains(refusal.Reason, "upgrade") {
			t.Errorf("the offer %s gives %v at state version %d, expected a refusal that names the upgrade", offer, refusal, expected+1)
		}
	}
	n.dialAsClient(nil)
	if refusal := (<-service.accepted).CheckStateVersion(schema.LatestStateVersion); refusal != nil {
		t.Errorf("this program's client is refused: %v", refusal)
	}
	if count := n.GetCounters().OutdatedClientsOpen; count != 4 {
		t.Errorf("%d clients count as outdated, expected 4", count)
	}
}
