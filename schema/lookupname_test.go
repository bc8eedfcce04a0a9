package schema

import "testing"

func TestNameOfBothAnAliasAndAServiceIsRefused(t *testing.T) {
	for name, isAmbiguous := range map[string]bool{
		"web.internal": true, "web.internal.": false, "@web": false, "web": false, "web.shop": false, "web.internal.ns.internal": false, "web.svc.internal": false,
	} {
		if err := CheckLookupName("internal", name); (err != nil) != isAmbiguous {
			t.Errorf("%s gives error %v, expected one: %t", name, err, isAmbiguous)
		}
	}
	if parsed := SplitLookupName("internal", "web.internal.ns.internal"); parsed != (InstanceName{Service: "web.internal"}) {
		t.Errorf("the DNS name of the service gives %v", parsed)
	}
}
