package names

import "github.com/lomafreight/septet/schema"

// DualStackService lists, as its instances, the services that exceed SampleSize and have both IPv4 and
// IPv6 endpoints, from state version 2 on. The sample of any other service has every address family
// that the service has. It is not a valid label, so no host can register it.
const DualStackService = "_dual-stack"

// DualStackQuery selects that list. No DNS question maps to it.
var DualStackQuery = Query{Service: DualStackService, All: true}

// MakeDualStackEndpoint returns the leaf that lists service.
func MakeDualStackEndpoint(service string) *schema.Endpoint {
	return &schema.Endpoint{InstanceName: schema.InstanceName{Service: DualStackService, Instance: service}}
}
