//go:build linux

package workloads

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// A consulHost is a host whose agent serves Consul's API.
type consulHost struct {
	*host
	address, token string
}

func getConsulBlock(t *testing.T, name string) string {
	return harness.ReadManualBlock(t, "../../docs/consul.md", name)
}

func startConsulHost(h *host, address string) *consulHost {
	h.runScript(getConsulBlock(h.t, "token")).Expect(0)
	h.configureAgent(strings.Replace(getConsulBlock(h.t, "config"), "127.0.0.1:8500", address, 1))
	c := &consulHost{h, address, strings.TrimSpace(harness.ReadFile(h.t, h.getPath("consul.token")))}
	c.startListener()
	return c
}

func (c *consulHost) startListener() {
	c.startReadyAgent()
	c.waitForScript("curl -s "+c.address, 0, "needs the token")
}

type consulResponse struct {
	status      int
	body, index string
}

// call takes "METHOD PATH". It may run on any goroutine.
func (c *consulHost) call(request, body string) consulResponse {
	method, path, _ := strings.Cut(request, " ")
	call := testutil.Must(http.NewRequestWithContext(c.t.Context(), method, "http://"+c.address+"/v1/"+path, strings.NewReader(body)))
	call.Header.Set("X-Consul-Token", c.token)
	response, err := http.DefaultClient.Do(call)
	if err != nil {
		return consulResponse{body: err.Error()}
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return consulResponse{response.StatusCode, string(content), response.Header.Get("X-Consul-Index")}
}

func (c *consulHost) requireCall(request, body string, status int, fragment string) {
	c.t.Helper()
	if response := c.call(request, body); response.status != status || !strings.Contains(response.body, fragment) {
		c.t.Errorf("%s with %s gives %+v, expected %d and %q", request, body, response, status, fragment)
	}
}

func (c *consulHost) register(body string) {
	c.t.Helper()
	c.requireCall("PUT agent/service/register", body, http.StatusOK, "")
}

// summarizeInstances returns "ID:status" for each entry of a response of health/service.
func summarizeInstances(body string) string {
	var entries []struct {
		Service struct{ ID string }
		Checks  []struct{ Status string }
	}
	if json.Unmarshal([]byte(body), &entries) != nil {
		return body
	}
	var summaries []string
	for _, entry := range entries {
		summaries = append(summaries, entry.Service.ID+":"+entry.Checks[0].Status)
	}
	slices.Sort(summaries)
	return strings.Join(summaries, " ")
}

func (c *consulHost) waitForInstances(query, expected string) (response consulResponse) {
	c.t.Helper()
	harness.WaitUntil(c.t, fmt.Sprintf("%s has the instances %q", query, expected), func() error {
		if response = c.call("GET health/service/"+query, ""); summarizeInstances(response.body) != expected {
			return fmt.Errorf("it has %q", summarizeInstances(response.body))
		}
		return nil
	})
	return response
}

// blockQueries starts count queries with index, and returns the function that waits for their responses.
func (c *consulHost) blockQueries(path, index string, count int) (wait func() []consulResponse) {
	var queries sync.WaitGroup
	responses := make([]consulResponse, count)
	for position := range responses {
		queries.Go(func() { responses[position] = c.call("GET "+path+"?wait=10m&index="+index, "") })
	}
	return func() []consulResponse { queries.Wait(); return responses }
}

func TestConsulAPI(t *testing.T) {
	cluster, _ := startCluster(t, 20*time.Second)
	cluster.RunSeptet("group", "set", "consul", "--service", "shop*", "--network", "127.0.0.0/8", "--timeout", harness.Timeout.String()).Expect(0)
	c := startConsulHost(joinGroup(t, cluster, "consul", "consul-host", "dc1"), "127.0.0.1:8501")
	testConsulRefusals(c)

	server := serveHealth(t)
	c.register(`{"ID": "a/1", "Name": "Shop", "Address": "127.0.0.2", "Port": 80, "Tags": ["Blue", "x=<y>"], "Meta": {"version": "2"}, "Kind": "", "Connect": null,
		"Check": {"HTTP": "` + server.URL + `", "Interval": "1s"}}`)
	c.register(`{"ID": "b", "Name": "shop", "Port": 81, "Check": {"TTL": "1h"}}`)
	c.register(`{"Name": "shop-ttl", "Port": 82, "Checks": [{"TTL": "2s", "Status": "passing"}]}`)
	remote := joinHost(t, cluster, "remote", "dc2")
	remote.runSeptet("name", "register", "shop", "--instance", "r", "--address", "127.0.0.3:80", "--tag", "green", "--metadata", "a=b=c").Expect(0)
	c.waitForInstances("shop?dc=dc2&tag=GREEN", "r:passing")
	c.requireCall("GET catalog/service/shop?dc=dc2", "", http.StatusOK, `"ServiceMeta":{"a":"b=c"}`)
	c.waitForInstances("shop-ttl", "shop-ttl:critical")
	response := c.waitForInstances("shop", "a/1:passing b:critical")
	c.requireCall("GET health/service/shop?passing&tag=blue", "", http.StatusOK, `"Node":"consul-host"`)
	c.requireCall("GET health/service/shop?passing", "", http.StatusOK, `"Meta":{"version":"2"}`)
	c.requireCall("GET catalog/services", "", http.StatusOK, `{"Shop":["Blue","x=\u003cy\u003e"],"shop":[],"shop-ttl":[]}`)
	c.requireCall("GET health/state/any", "", http.StatusOK, `"ServiceID":"a/1","ServiceName":"Shop"`)
	c.requireCall("GET catalog/datacenters", "", http.StatusOK, `["dc1","dc2"]`)
	c.requireCall("GET health/service/shop?wait=1s&index="+response.index, "", http.StatusOK, response.body)
	waitForAddresses(t, "blue.tag.shop.svc", "127.0.0.2")
	remote.runSeptet("name", "lookup", "shop", "--tag", "Green").Expect(0, "127.0.0.3:80")

	waitForResponses := c.blockQueries("health/service/shop", response.index, 200)
	waitForChecks := c.blockQueries("health/state/any", c.call("GET health/state/any", "").index, 1)
	c.requireCall("PUT agent/check/warn/service:b?note=slow", "", http.StatusOK, "")
	for _, changed := range waitForResponses() {
		if summarizeInstances(changed.body) != "a/1:passing b:warning" || changed.index == response.index {
			t.Fatalf("a blocked query gives %+v, expected the change", changed)
		}
	}
	if body := waitForChecks()[0].body; !strings.Contains(body, `"Status":"warning"`) {
		t.Errorf("the checks are %s, expected the warning", body)
	}
	c.waitForInstances("shop?passing=1", "a/1:passing")
	c.requireCall("GET agent/checks", "", http.StatusOK, `"Output":"slow"`)
	waitForResponses = c.blockQueries("catalog/services", c.call("GET catalog/services", "").index, 1)
	c.requireCall("PUT agent/service/deregister/shop-ttl", "", http.StatusOK, "")
	if body := waitForResponses()[0].body; !strings.Contains(body, "shop") || strings.Contains(body, "shop-ttl") {
		t.Errorf("the services are %s, expected only shop", body)
	}

	harness.Check(t, c.agent.Stop())
	c.startListener()
	c.requireCall("GET agent/services", "", http.StatusOK, `"a/1"`)
	response = c.waitForInstances("shop", "a/1:passing b:warning")
	c.requireCall("GET health/service/shop?wait=30s&index="+response.index, "", http.StatusOK, response.body) // That outlasts a lease.
	server.Close()
	c.waitForInstances("shop", "a/1:critical b:warning")
	waitForAddresses(t, "blue.tag.shop.svc")
	c.runScript("septet audit --once --log " + cluster.LogURL(1) + "; septet log search 'shop*'").Expect(exitNotFound)

	waitForResponses = c.blockQueries("health/service/shop", c.call("GET health/service/shop", "").index, 1)
	cluster.KillReplicas(1, 2, 3)
	if refused := waitForResponses()[0]; refused.status != http.StatusServiceUnavailable {
		t.Errorf("without a quorum a blocked query gives %+v, expected 503", refused)
	}
	c.requireCall("PUT agent/service/register", `{"Name": "shop-undone", "Port": 83}`, http.StatusServiceUnavailable, "not committed")
	c.requireCall("PUT agent/service/deregister/b", "", http.StatusOK, "")
	c.requireCall("GET catalog/services", "", http.StatusServiceUnavailable, "no fresh")
	cluster.StartReplicas(1, 2, 3)
	c.waitForInstances("shop", "a/1:critical")
	c.register(`{"Name": "shop-late", "Port": 83}`)
	c.waitForInstances("shop-late", "shop-late:passing")
	c.waitForInstances("shop-undone", "")
}

func serveHealth(t *testing.T) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(server.Close)
	return server
}

func testConsulRefusals(c *consulHost) {
	c.runScript("curl -s -w '%{http_code}' -H 'X-Consul-Token: wrong' "+c.address+"/v1/agent/self").Expect(0, "403")
	c.runScript("curl -sf -H 'Authorization: Bearer "+c.token+"' "+c.address+"/v1/agent/self").Expect(0, `"Datacenter":"dc1"`)
	c.requireCall("GET kv/key", "", http.StatusNotImplemented, "/v1/kv/key")
	c.requireCall("GET health/service/shop?filter=x", "", http.StatusBadRequest, `"filter"`)
	c.requireCall("GET catalog/services?consistent", "", http.StatusBadRequest, `"consistent"`)
	c.requireCall("GET health/service/shop?index=x", "", http.StatusBadRequest, "index")
	c.requireCall("GET health/service/_down", "", http.StatusBadRequest, "not a DNS label")
	c.requireCall("PUT agent/check/pass/absent", "", http.StatusNotFound, "Unknown check ID")
	c.requireCall("PUT agent/service/deregister/absent", "", http.StatusNotFound, "Unknown service ID")
	c.requireCall("PUT agent/service/register", `{"Name": "shop", "Port": 1, "Check": {"Args": ["sh"], "Interval": "1s"}}`, http.StatusBadRequest, `"Args"`)
	c.requireCall("PUT agent/service/register", `{"Name": "billing", "Port": 1}`, http.StatusForbidden, "not granted service")
	c.register(`{"Name": "shop-moved", "Port": 1}`)
	c.requireCall("PUT agent/service/register", `{"Name": "shop-moved", "Address": "10.1.0.7", "Port": 2}`, http.StatusForbidden, "not granted address")
	c.requireCall("GET agent/services", "", http.StatusOK, `{"shop-moved":{"ID":"shop-moved","Service":"shop-moved","Address":"","Datacenter":"dc1","Port":1,`)
	c.waitForInstances("shop-moved", "shop-moved:passing")
	c.requireCall("PUT agent/service/deregister/shop-moved", "", http.StatusOK, "")
	c.waitForInstances("shop-moved", "")
}

func TestNomadJobIsReachedThroughTraefikAndScrapedByPrometheus(t *testing.T) {
	harness.RequirePrograms(t, "nomad", "prometheus", "traefik", "curl", "python3", "unshare")
	cluster, _ := startCluster(t, time.Hour)
	c := startConsulHost(joinHost(t, cluster, "nomad", "dc1"), "127.0.0.1:8500")
	for _, name := range []string{"nomad.hcl", "shop.nomad"} {
		harness.WriteFile(t, c.getPath(name), harness.ReadFile(t, "testdata/"+name))
	}
	harness.WriteFile(t, c.getPath("prometheus.yml"), "global: {scrape_interval: 1s}\n"+getConsulBlock(t, "prometheus"))
	harness.Check(t, os.Mkdir(c.getPath("www"), 0o755))
	harness.WriteFile(t, c.getPath("www", "metrics"), "shop_orders 42\n")
	environment := getConsulBlock(t, "clients") + "\n"
	// The namespaces end Nomad's executors with it, and keep it from changing the machine's cgroups.
	nomad := c.startScript("nomad", environment+`exec unshare --mount --pid --fork --mount-proc --kill-child sh -ec '
		for path in $(findmnt -rn -t cgroup,cgroup2 -o TARGET); do mount -o remount,bind,ro "$path" || true; done
		exec nomad agent -dev -config nomad.hcl -data-dir "$PWD/nomad"'`)
	defer nomad.Kill()
	c.startScript("prometheus", "exec prometheus --config.file prometheus.yml --storage.tsdb.path prometheus --web.listen-address 127.0.0.1:9090")
	c.startScript("traefik", environment+`exec traefik --global.checknewversion=false --entrypoints.web.address=127.0.0.1:8000 \
		--providers.consulcatalog.exposedbydefault=false --providers.consulcatalog.refreshinterval=1s`)

	const countTargets = `curl -s 127.0.0.1:9090/api/v1/targets?state=active | grep -o '"__meta_consul_service":"shop"' | wc -l | sed 's/^/count=/'`
	c.waitForScript(`nomad job run -detach -var "directory=$PWD/www" shop.nomad`, 0)
	c.waitForScript("curl -sf 127.0.0.1:8000/metrics", 0, "shop_orders 42")
	c.waitForScript("curl -sf 127.0.0.1:9090/api/v1/query?query=sum%28shop_orders%29", 0, `"84"`)
	c.runScript(countTargets).Expect(0, "count=2")
	waitForAddresses(t, "shop.svc", "127.0.0.1")
	c.runScript("nomad job stop -detach shop").Expect(0)
	c.waitForScript("curl -s -w '%{http_code}' 127.0.0.1:8000/metrics", 0, "404")
	c.waitForScript(countTargets, 0, "count=0")
	waitForAddresses(t, "shop.svc")
	if log := harness.ReadFile(t, c.getPath("nomad.log")); strings.Contains(log, "by Septet") || strings.Contains(log, "Septet does not") {
		t.Errorf("the agent has refused a call of Nomad:\n%s", log)
	}
}

func TestTraefikWatchFollowsInstancesWithOneServiceID(t *testing.T) {
	harness.RequirePrograms(t, "traefik", "curl")
	cluster, _ := startCluster(t, time.Hour)
	var hosts []*consulHost
	for index, name := range []string{"first", "second"} {
		c := startConsulHost(joinHost(t, cluster, name, "dc1"), fmt.Sprint("127.0.0.1:", 8502+index))
		backend := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, name) }))
		t.Cleanup(backend.Close)
		c.register(fmt.Sprintf(`{"Name": "shop", "Address": "127.0.0.1", "Port": %d, "Tags": ["traefik.http.routers.shop.rule=PathPrefix(%s)"],
			"Check": {"TTL": "1h", "Status": "passing"}}`, backend.Listener.Addr().(*net.TCPAddr).Port, "`/`"))
		hosts = append(hosts, c)
	}
	reader := hosts[0]
	reader.startScript("traefik", fmt.Sprintf(`CONSUL_HTTP_ADDR=%s CONSUL_HTTP_TOKEN=%s exec traefik --global.checknewversion=false \
		--entrypoints.web.address=127.0.0.1:8002 --providers.consulcatalog.watch=true`, reader.address, reader.token))
	const listBackends = `echo "[$(for number in 1 2 3 4; do curl -s 127.0.0.1:8002; done | sort -u | xargs)]"`
	reader.waitForScript(listBackends, 0, "[first second]")
	for index, remaining := range []string{"[second]", "[first]"} {
		hosts[index].requireCall("PUT agent/check/fail/service:shop", "", http.StatusOK, "")
		hosts[1-index].requireCall("PUT agent/check/pass/service:shop", "", http.StatusOK, "")
		reader.waitForScript(listBackends, 0, remaining)
	}
}

func TestDevClusterServesConsulAPIAndClaims(t *testing.T) {
	cluster, _ := startClusterWithOptions(t, devcluster.Options{ServesAgentAPIs: true})
	cluster.StartReadyAgent()
	h := &host{t: t, cluster: cluster, directory: cluster.Path()}
	h.waitForScript(`. ./env; curl -sf -H "X-Consul-Token: $CONSUL_HTTP_TOKEN" "$CONSUL_HTTP_ADDR/v1/health/service/hello"`, 0, `"ID":"dev"`)
	h.waitForScript(`. ./env; septet run any.thing -- sh -c 'ls $SEPTET_CREDENTIALS'`, 0, "key.pem")
}

func TestClaimCannotTakeAConsulRegistration(t *testing.T) {
	cluster, _ := startClusterWithOptions(t, devcluster.Options{ServesAgentAPIs: true})
	cluster.StartReadyAgent()
	h := &host{t: t, cluster: cluster, directory: cluster.Path()}
	h.waitForScript(`. ./env; test -n "$(septet run probe -- echo ready)" &&
		curl -sf -X PUT -H "X-Consul-Token: $CONSUL_HTTP_TOKEN" "$CONSUL_HTTP_ADDR/v1/agent/service/register" -d '{"Name": "web", "Address": "127.0.0.2", "Port": 80}'`, 0)
	h.waitForScript(". ./env; septet name lookup web", 0, "127.0.0.2:80")
	h.runScript(`. ./env; septet run web --instance "$(septet name lookup web | grep -o 'c-[a-z0-9]*')" -- true`).Expect(3, "Consul")
	h.runScript(". ./env; septet run web --instance c-1 -- true && septet name lookup web").Expect(0, "127.0.0.2:80")
}
