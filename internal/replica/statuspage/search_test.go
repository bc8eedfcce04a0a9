package statuspage

import (
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestEntriesMatchTheirAddresses(t *testing.T) {
	issue := &schema.Issue{Address: "10.0.0.1:443", ExtraNames: []string{"fd00::1"}}
	certificate := &entryView{entry: &schema.CertificateEntry{Request: schema.Request{Operation: issue}}}
	registration := &entryView{entry: &schema.ChangeEntry{Request: schema.Request{Operation: &schema.Register{Address: issue.Address}}}}
	for selector, expected := range map[string][2]bool{
		"10.0.0.1:443": {true, true}, "10.0.0.1:": {true, true}, "[fd00::1]:": {true, false}, "10.0.0.1:80": {}, "10.0.0.10:": {},
	} {
		if actual := [2]bool{certificate.hasAddress(selector), registration.hasAddress(selector)}; actual != expected {
			t.Errorf("%s matches the certificate and the registration: %v, expected %v", selector, actual, expected)
		}
	}
}
