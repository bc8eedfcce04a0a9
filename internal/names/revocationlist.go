package names

import (
	"strconv"

	"github.com/lomafreight/septet/schema"
)

// RevocationListService names the one leaf of the name trie that holds the log index of the latest
// CRL, from state version 2 on. A fresh head therefore proves which CRL is current, and every sync
// announces a new one. It is not a valid label, so no host can register it.
const RevocationListService = "_crl"

// RevocationListQuery selects that leaf. No DNS question maps to it.
var RevocationListQuery = Query{Service: RevocationListService, All: true}

// MakeRevocationListEndpoint returns the value of that leaf for the CRL at index. It has the form of
// an endpoint, as every leaf does, with the decimal index as its address.
func MakeRevocationListEndpoint(index int64) *schema.Endpoint {
	return &schema.Endpoint{InstanceName: schema.InstanceName{Service: RevocationListService}, Address: strconv.FormatInt(index, 10)}
}

// GetRevocationListIndex returns the index in the Record of RevocationListQuery, or 0 if the leaf is absent.
func (r *Record) GetRevocationListIndex() (index int64) {
	if len(r.Endpoints) > 0 {
		index, _ = strconv.ParseInt(r.Endpoints[0].Address, 10, 64)
	}
	return index
}
