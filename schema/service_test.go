package schema

import (
	"strings"
	"testing"
)

func TestMatchesService(t *testing.T) {
	services := strings.Fields("web web-a web.prod web-a.prod db.prod web.team-a r1.replica _relay.prod web-* *.prod *.* *")
	for pattern, expected := range map[string]string{
		"*":          strings.Join(services, " "),
		"web":        "web",
		"web*":       "web web-a web-*",
		"web.prod":   "web.prod",
		"*.prod":     "web.prod web-a.prod db.prod *.prod",
		"web-*.prod": "web-a.prod",
		"web.*":      "web.prod web.team-a",
		"*.team-*":   "web.team-a",
		"*.r*":       "",
		"*.*":        "web.prod web-a.prod db.prod web.team-a *.prod *.*",
	} {
		var matches []string
		for _, service := range services {
			if MatchesService([]string{pattern}, service) {
				matches = append(matches, service)
			}
		}
		if actual := strings.Join(matches, " "); actual != expected || ValidateServicePattern(pattern) != nil {
			t.Errorf("pattern %q has error %v and matches %q, expected %q", pattern, ValidateServicePattern(pattern), actual, expected)
		}
	}
	for _, pattern := range []string{"", ".", "a.", ".a", "a.b.c", "*.*.*", "a*b", "**", "*a.b", "*.replica", "*.svc", "a.B"} {
		if ValidateServicePattern(pattern) == nil {
			t.Errorf("pattern %q is accepted", pattern)
		}
	}
}

// Since a DNS name gives back its instance or service, no two share one.
func FuzzDNSNamesAreDistinct(f *testing.F) {
	for _, service := range []string{"web", "svc", "ns", "web.prod", "ns.ns", "svc.ns", "web.stale", "replica.prod"} {
		for _, instance := range []string{"a", "svc", "ns"} {
			f.Add(service, instance)
		}
	}
	f.Fuzz(func(t *testing.T, service, instance string) {
		name := InstanceName{service, instance}
		if name.Validate() != nil {
			return
		}
		for _, domain := range []string{"example.test", "svc", "ns.ns"} {
			if actual := SplitDNSName(domain, InstanceDNSName(domain, name)); actual != name {
				t.Errorf("the DNS name of %v in %s gives %v", name, domain, actual)
			}
			if actual := SplitDNSName(domain, ServiceDNSName(domain, service)); actual != (InstanceName{Service: service}) {
				t.Errorf("the DNS name of %s in %s gives %v", service, domain, actual)
			}
		}
	})
}
