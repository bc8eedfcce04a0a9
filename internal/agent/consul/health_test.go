package consul

import (
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestCacheFollowsARecoveredLogThatIsShorter(t *testing.T) {
	cache := &serviceCache{byDatacenter: map[string]indexedEntries{}}
	for _, step := range []struct {
		generation         uint64
		size               int64
		instance, expected string
	}{{0, 1000, "dropped", "dropped"}, {0, 999, "earlier", "dropped"}, {1, 500, "recovered", "recovered"}, {0, 1001, "dropped", "recovered"}} {
		endpoint := schema.Endpoint{InstanceName: schema.InstanceName{Service: "web", Instance: step.instance}, Datacenter: "east", Address: "10.0.0.1:80"}
		err := cache.update([3][]schema.Endpoint{{endpoint}}, &schema.Head{Tree: schema.Tree{Size: step.size}, Seal: schema.Seal{Generation: step.generation}})
		if actual := cache.byDatacenter["east"].entries[0].Service.ID; err != nil || actual != step.expected {
			t.Errorf("after size %d of generation %d the instance is %s and the error %v, expected %s", step.size, step.generation, actual, err, step.expected)
		}
	}
}
