package consul

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/testutil"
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

// makeLeaves returns the member leaf and then the details of an instance in the datacenter east, which host has registered with body.
func makeLeaves(host, body string) []nametrie.Leaf {
	definition, _, _ := parseService(body)
	endpoint := schema.Endpoint{InstanceName: schema.InstanceName{Service: definition.getService(), Instance: "c-" + host}, Datacenter: "east", Address: "10.0.0.1:80"}
	leaves := []nametrie.Leaf{{Endpoint: endpoint}}
	for _, endpoint.Address = range (&nametrie.EndpointDetails{Host: host, Labels: definition.buildLabels(false)}).SplitChunks() {
		leaves = append(leaves, nametrie.Leaf{Endpoint: endpoint, Section: nametrie.Section{Kind: nametrie.Details}})
	}
	return leaves
}

func TestInstancesWithOneServiceIDHaveDistinctNodeIDs(t *testing.T) {
	first, second := makeLeaves("h1", `{"Name": "web", "Port": 80}`), makeLeaves("h2", `{"Name": "web", "Port": 80}`)
	entries := testutil.Must(listInstances([3][]schema.Endpoint{{first[0].Endpoint}, {second[0].Endpoint}, {first[1].Endpoint, second[1].Endpoint}}))
	if entries[0].Service.ID != entries[1].Service.ID || entries[0].Node.ID == entries[1].Node.ID {
		t.Errorf("the entries are %+v, expected one service ID on two node IDs", entries)
	}
}

func TestInstanceCannotClaimTheNameOfAnotherService(t *testing.T) {
	details := &nametrie.EndpointDetails{Labels: schema.Labels{Metadata: map[string]string{nameKey: "Billing"}}}
	if actual := getRegisteredName("web", details); actual != "web" {
		t.Errorf("the name is %s, expected web", actual)
	}
}

func TestListFollowsNamesAndStatuses(t *testing.T) {
	list := &serviceList{datacenters: map[string]*datacenterList{}}
	var size int64
	requireList := func(expectedTags, expectedChecks string, leaves ...nametrie.Leaf) {
		t.Helper()
		editor := list.leaves.Edit()
		for key := range list.leaves.All() {
			editor.Delete(key)
		}
		for _, leaf := range leaves {
			editor.Set(leaf.GetKey(), wire.Marshal(&leaf))
		}
		size++
		if err := list.applyChanges(editor.Commit(), &schema.Head{Tree: schema.Tree{Size: size}}); err != nil {
			t.Fatal(err)
		}
		var checks []string
		for _, encoded := range slices.Concat(testutil.Must(list.collectChecks("east"))...) {
			var entry checkEntry
			if err := json.Unmarshal(encoded, &entry); err != nil {
				t.Fatal(err)
			}
			checks = append(checks, fmt.Sprintf("%s/%s:%s", entry.ServiceName, entry.Node, entry.Status))
		}
		slices.Sort(checks)
		tags := fmt.Sprint(list.datacenters["east"].tags)
		if tags != expectedTags || strings.Join(checks, " ") != expectedChecks || list.getChecksIndex("east") != size || len(list.datacenters) != 1 {
			t.Errorf("at size %d the services are %s and the checks %s with index %d, expected %s and %s", size, tags, checks, list.getChecksIndex("east"), expectedTags, expectedChecks)
		}
	}
	upper, lower := makeLeaves("h1", `{"Name": "Order-API", "Port": 80, "Tags": ["a"]}`), makeLeaves("h2", `{"Name": "order-api", "Port": 80, "Tags": ["b"]}`)
	requireList("map[Order-API:[a]]", "Order-API/h1:passing", upper...)
	downFlag := upper[1]
	downFlag.Address = nametrie.DownFlag
	requireList("map[Order-API:[a]]", "Order-API/h1:critical", upper[0], upper[1], downFlag, nametrie.MakeUnavailabilityLeaf("@wiki"))
	requireList("map[Order-API:[a] order-api:[b]]", "Order-API/h1:critical order-api/h2:passing", upper[0], upper[1], downFlag, lower[0], lower[1])
	requireList("map[order-api:[]]", "order-api/10.0.0.1:critical", upper[0], downFlag)
	requireList("map[Order-API:[a]]", "Order-API/h1:passing", upper...)
	upper[0].Section.Kind = nametrie.Withdrawn
	requireList("map[Order-API:[a] order-api:[b]]", "Order-API/h1:critical order-api/h2:passing", slices.Concat(upper, lower)...)
	requireList("map[order-api:[]]", "order-api/10.0.0.1:passing", lower[0])
	requireList("map[]", "")
}
