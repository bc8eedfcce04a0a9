package consul

import (
	"net/http"
	"net/netip"
	"testing"
	"time"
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
