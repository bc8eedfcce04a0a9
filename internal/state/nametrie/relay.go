package nametrie

import (
	"strings"

	"github.com/lomafreight/septet/schema"
)

const relayServicePrefix = schema.RelayGrant + "."

// GetRelayService returns the reserved service whose instances are the relay hosts of datacenter.
func GetRelayService(datacenter string) string { return relayServicePrefix + datacenter }

// IsRelayService reports whether service is the relay service of a valid datacenter.
func IsRelayService(service string) bool {
	datacenter, hasPrefix := strings.CutPrefix(service, relayServicePrefix)
	return hasPrefix && schema.ValidateLabel("datacenter", datacenter) == nil
}
