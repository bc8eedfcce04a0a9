package consul

import (
	"maps"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/schema"
)

func TestDefaultAddressChangesOnlyWhileTheHostLacksIt(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		firstAddress := f.hostAddress
		f.requireStatus(http.StatusOK, "service/register", `{"Name": "web", "Port": 80}`)
		requireAddress := func(otherAddress, expected netip.Addr) {
			f.cluster.update(func() { f.hostAddress, f.otherAddress = netip.MustParseAddr("192.168.0.1"), otherAddress })
			time.Sleep(addressInterval + time.Second)
			endpoint := formatEndpoint("web", "web", netip.AddrPortFrom(expected, 80).String(), passing)
			f.requireEndpoints(endpoint)
			f.restartAgent(0)
			f.requireEndpoints(endpoint)
		}
		requireAddress(firstAddress, firstAddress)
		requireAddress(netip.Addr{}, netip.MustParseAddr("192.168.0.1"))
		requireAddress(firstAddress, firstAddress)
	})
}

func TestInheritedInstanceIsReplacedAfterAChangeOfAddress(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireStatus(http.StatusOK, "service/register", `{"Name": "web", "Port": 80}`)
		f.stopAgent()
		var previous map[schema.InstanceName]*reconcile.Endpoint
		f.cluster.update(func() { previous, f.hostAddress = maps.Clone(f.cluster.desired), f.hostAddress.Next() })
		f.host.Key += "+"
		f.setClusterDown(true) // The address then changes before the owner is known.
		f.startAgent()
		time.Sleep(time.Second)
		f.setClusterDown(false)
		time.Sleep(time.Second)
		f.requireEndpoints(formatEndpoint("web", "web", "10.0.1.1:80", passing))
		f.cluster.update(func() {
			for name := range previous {
				if f.cluster.isHeld[name] {
					t.Errorf("the agent holds %s, which keeps the former address if the cluster refuses the new one", name)
				}
			}
		})
	})
}
