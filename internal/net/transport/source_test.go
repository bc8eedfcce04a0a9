package transport

import (
	"net/netip"
	"testing"
)

func TestOnlyAnAddressOfTheHostIsLocal(t *testing.T) {
	for address, expected := range map[string]bool{"127.0.0.1": true, "203.0.113.77": false, "2001:db8::77": false} {
		if actual := IsLocalAddress(netip.MustParseAddr(address)); actual != expected {
			t.Errorf("IsLocalAddress(%s) is %v, expected %v", address, actual, expected)
		}
	}
}
