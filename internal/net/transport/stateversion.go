package transport

import (
	"strconv"
	"strings"

	"github.com/lomafreight/septet/schema"
)

// alpnStateVersionPrefix precedes the latest state version that a client implements. It is offered beside alpnClient and
// never selected. A client that omits it implements at most unannouncedStateVersion.
const (
	alpnStateVersionPrefix  = "septet-state/"
	unannouncedStateVersion = 3
	// minClientStateVersion is that of the earliest release whose calls are served, whatever the version of the log.
	minClientStateVersion = 4
)

var alpnStateVersion = alpnStateVersionPrefix + strconv.Itoa(schema.LatestStateVersion)

func parseStateVersion(protocols []string) uint16 {
	for _, protocol := range protocols {
		if digits, found := strings.CutPrefix(protocol, alpnStateVersionPrefix); found {
			if version, err := strconv.ParseUint(digits, 10, 16); err == nil {
				return uint16(version)
			}
		}
	}
	return unannouncedStateVersion
}

// CheckStateVersion refuses a client whose program does not implement the log's stateVersion, and so could
// misread the replies. The refusal is temporary, so that the client keeps its credentials and its enrolment.
func (c *Conn) CheckStateVersion(stateVersion uint16) *schema.Refusal {
	const advice = "upgrade it (docs/upgrade.md: relays first, then agents, commands and Go programs)"
	switch {
	case c.stateVersion < stateVersion:
		return schema.Refuse(schema.Unavailable, "the cluster has state version %d, and this program implements at most %d; %s", stateVersion, c.stateVersion, advice)
	case c.stateVersion < minClientStateVersion:
		return schema.Refuse(schema.Unavailable, "the server needs a program of state version %d or later, and this program implements at most %d; %s",
			minClientStateVersion, c.stateVersion, advice)
	default:
		return nil
	}
}
