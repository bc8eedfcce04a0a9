package doctor

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// addRSARoot gives the first holderCount members a share of root.
func (s *Observation) addRSARoot(root schema.RSARootReport, holderCount int) {
	root.Threshold = s.Membership.Quorum()
	for _, member := range s.Members[:holderCount] {
		root.Holders = append(root.Holders, member.Member.Name)
	}
	for _, member := range s.Members {
		root.HasShare = slices.Contains(root.Holders, member.Member.Name)
		member.Status.RSARoots = append(member.Status.RSARoots, root)
	}
}

func TestCheckStopKeepsTheThresholdOfEachRSAKey(t *testing.T) {
	active := schema.RSARootReport{Status: schema.RootActive}
	for name, test := range map[string]struct {
		root                        schema.RSARootReport
		holderCount, lostShareCount int
		stopping                    string
		expected                    bool
	}{
		"all members hold a share":     {active, 7, 0, "r1", true},
		"the spare has lost its share": {active, 7, 1, "r2", false},
		"six hold a share":             {active, 6, 0, "r1", true},
		"five hold a share":            {active, 5, 0, "r1", false},
		"the member has no share":      {active, 5, 0, "r7", true},
		"the root cannot sign":         {active, 4, 0, "r1", true},
		"the root is uncertified":      {schema.RSARootReport{}, 5, 0, "r1", true},
		"a retiring root signs CRLs":   {schema.RSARootReport{Status: schema.RootRetiring}, 5, 0, "r1", false},
		"an active JWT key":            {schema.RSARootReport{Status: schema.RootActive, JWTIssuerURL: "https://a"}, 5, 0, "r1", false},
		"a retiring JWT key":           {schema.RSARootReport{Status: schema.RootRetiring, JWTIssuerURL: "https://a"}, 5, 0, "r1", true},
	} {
		observation := newObservation("aabbccd")
		observation.addRSARoot(test.root, test.holderCount)
		for _, member := range observation.Members[:test.lostShareCount] {
			member.Status.RSARoots[0].HasShare = false
		}
		if verdict := observation.CheckStop([]string{test.stopping}, 1); verdict.Safe != test.expected {
			t.Errorf("%s: verdict is %+v, expected safe = %v", name, verdict, test.expected)
		}
	}
}

func TestExpiryOfAnRSARootIsReportedDespiteALaterKey(t *testing.T) {
	for remaining, expected := range map[time.Duration]string{-time.Hour: "failure", 30 * time.Minute: "failure", 48 * time.Hour: "warning", 2 * rsaRenewalPeriod: "ok"} {
		observation := newObservation("aabbccd")
		observation.addRSARoot(schema.RSARootReport{ID: 1, Status: schema.RootActive, NotAfter: schema.TimestampOf(time.Now().Add(remaining))}, 7)
		observation.addRSARoot(schema.RSARootReport{ID: 2}, 7)
		requireFindings(t, func(r *Report) { r.checkRSARoots(observation) }, expected+" RSA root 1", "ok RSA root 2")
	}
}
