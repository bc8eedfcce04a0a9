package relay

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
)

func TestTwoLiarsCannotSetTheLeaseTerms(t *testing.T) {
	granted := leaseTerms{schema.InstanceName{Service: "_relay.dc1", Instance: "h1"}, time.Hour}
	findTerms := func(reported ...leaseTerms) (leaseTerms, error) {
		statuses := []client.MemberStatus{{Err: errors.New("unreachable")}}
		for _, terms := range reported {
			status := &client.Status{RelayName: terms.name, Parameters: schema.Parameters{CertificateLifetime: terms.lifetime}}
			statuses = append(statuses, client.MemberStatus{Status: status})
		}
		terms, _, err := findAgreedTerms(statuses, 2)
		return terms, err
	}
	for _, lie := range []leaseTerms{{}, {granted.name, 1000 * time.Hour}} {
		if terms, err := findTerms(lie, lie, granted, granted, granted); terms != granted || err != nil {
			t.Errorf("terms are %v with error %v, expected %v", terms, err, granted)
		}
		if _, err := findTerms(lie, lie, granted, granted); err == nil || errors.Is(err, errNotGranted) {
			t.Errorf("error is %v, expected a lack of agreement", err)
		}
	}
	if _, err := findTerms(granted, granted, leaseTerms{}, leaseTerms{}, leaseTerms{}); !errors.Is(err, errNotGranted) {
		t.Errorf("error is %v, expected %v", err, errNotGranted)
	}
}

func TestUnspecifiedAddressBecomesThatOfTheRoute(t *testing.T) {
	replica, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer replica.Close()
	for advertised, expected := range map[string]string{"[::]:7750": "127.0.0.1:7750", "0.0.0.0:1": "127.0.0.1:1", "10.0.0.1:2": "10.0.0.1:2"} {
		address, err := completeAddress(t.Context(), netip.MustParseAddrPort(advertised), replica.LocalAddr().String())
		if err != nil || address.String() != expected {
			t.Errorf("%s becomes %v with error %v, expected %s", advertised, address, err, expected)
		}
	}
}
