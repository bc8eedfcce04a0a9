package quorum

import "testing"

func TestQuorumsOverlapInAnHonestMember(t *testing.T) {
	for memberCount := 4; memberCount <= 16; memberCount++ {
		faulty, size := MaxFaulty(memberCount), Size(memberCount)
		if overlap := 2*size - memberCount; overlap <= faulty {
			t.Errorf("n=%d: quorums of %d overlap in %d members, expected more than %d", memberCount, size, overlap, faulty)
		}
		if overlap := 2*(size-1) - memberCount; overlap > faulty {
			t.Errorf("n=%d: quorum size %d is not minimal", memberCount, size)
		}
		if size > memberCount-faulty {
			t.Errorf("n=%d: quorum size %d needs a faulty member", memberCount, size)
		}
	}
}
