package doctor

import (
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
)

func (r *Report) checkRevocationLists(s *Observation) {
	until, isAgreed := FindMajority(s.Members, func(status *client.Status) schema.Timestamp { return status.RevocationListsWithheldUntil })
	if isAgreed && until != 0 {
		r.beginCheck("CRL")
		r.fail("a correction of the clocks has left the cluster without a CRL until "+until.Time().UTC().Format(time.RFC3339),
			"Correct the replicas' clocks if they are behind. Otherwise run `septet root replace`: see runbooks/clocks.md.")
	}
}
