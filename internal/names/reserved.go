package names

import (
	"strconv"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// The queries of the reserved services.
var (
	RevocationListQuery = Query{Service: nametrie.RevocationListService, All: true}
	DualStackQuery      = Query{Service: nametrie.DualStackService, All: true}
)

func (q Query) isReserved() bool {
	key := q.normalize()
	return key == RevocationListQuery || key == DualStackQuery || key.Service == nametrie.DownHostService || key.Service == nametrie.IncarnationService ||
		key.All && nametrie.IsRelayService(key.Service)
}

// GetRevocationListIndex returns the index in the Record of RevocationListQuery, or 0 if the leaf is absent.
func (r *Record) GetRevocationListIndex() (index int64) {
	if len(r.Endpoints) > 0 {
		index, _ = strconv.ParseInt(r.Endpoints[0].Address, 10, 64)
	}
	return index
}

// GetIncarnationQuery returns the query whose Record has the status of the incarnation id.
func GetIncarnationQuery(id schema.IncarnationID) Query {
	name := nametrie.GetIncarnationName(id)
	return Query{Service: name.Service, Instance: name.Instance}
}

// GetIncarnationStatus returns the status in the Record of a GetIncarnationQuery. If it is absent under a head
// whose size exceeds the ID, the incarnation has ended and has left the state.
func (r *Record) GetIncarnationStatus() (status nametrie.IncarnationStatus, found bool) {
	if len(r.Endpoints) == 0 {
		return status, false
	}
	status, err := nametrie.ParseIncarnationStatus(&r.Endpoints[0])
	return status, err == nil
}
