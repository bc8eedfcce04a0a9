package operations

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/html"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/replica/statuspage"
	"github.com/lomafreight/septet/internal/testing/sim"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

func waitForOutput(t *testing.T, cluster *harness.Cluster, fragment string, arguments ...string) (output string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("septet %s prints %q", arguments[0], fragment), func() error {
		result := cluster.RunSeptet(arguments...)
		if output = extractText(result.Stdout); !strings.Contains(output, fragment) {
			return errors.New(output + result.Stderr)
		}
		return nil
	})
	return output
}

func TestFleetViewShowsWhyAnInstanceHasNoCertificate(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "chromium")
	cluster := harness.StartCluster(t, devcluster.Options{RelayCount: 1})
	cluster.RunSeptet("group", "set", "dev", "--service", "pages", "--service", "hello", "--network", "0.0.0.0/0").Expect(0)
	harness.WriteFile(t, cluster.HostConfigPath(), harness.ReadFile(t, cluster.HostConfigPath())+"[[service]]\nname = 'pages'\ninstance = 'p1'\naddress = '10.1.0.7:8443'\n")
	agent := cluster.StartReadyAgent()
	cluster.RunSeptet("name", "register", "mail", "--instance", "m1", "--address", "10.1.0.8:25", "--timeout", "100s").Expect(3)

	requireFragments(t, waitForOutput(t, cluster, "dev-host Register mail/m1", "instance", "explain", "mail/m1"),
		"Proven about mail/m1: No request for it has committed", "No group is granted service mail", "Refusals that replicas report")
	requireFragments(t, waitForOutput(t, cluster, "It is in its service, at 10.1.0.7:8443", "instance", "explain", "pages/p1"),
		"Host dev-host holds it", "Its process agent is running", "for the last 30m: 0")
	cluster.RunSeptet("instance", "explain", "pages").Expect(2)

	var report struct {
		Summary struct {
			Datacenters []struct{ Up, Down int }
		}
		Relays []struct {
			Host      string
			Processes int
		}
		Refusals []struct {
			Signer     string
			ReportedBy []string `json:"reported_by"`
		}
	}
	harness.WaitUntil(t, "the relay's load is reported", func() error {
		cluster.RunSeptet("fleet", "--json").DecodeJSON(&report)
		if len(report.Relays) != 1 || report.Relays[0].Processes == 0 {
			return fmt.Errorf("the report is %+v", report)
		}
		return nil
	})
	if len(report.Refusals) != 1 || report.Refusals[0].Signer != devcluster.HostName || report.Summary.Datacenters[0].Up != 2 {
		t.Fatalf("the report is %+v, expected one refusal of %s, and two hosts up", report, devcluster.HostName)
	}
	var reporter int
	_, err := fmt.Sscanf(report.Refusals[0].ReportedBy[0], "r%d", &reporter)
	harness.Check(t, err)
	base := cluster.StatusURL(reporter)
	document, _, _ := renderPage(t, "fleet", base+"/fleet")
	requireFragments(t, extractText(document), "dc1 2 0 0", "dev-host Register mail/m1", report.Relays[0].Host+" dc1", "No certificate is overdue")
	requireFragments(t, extractText(getBody(t, base)), "Requests that this replica has refused in the last 30 min: 1")
	requireFragments(t, getBody(t, base+"/metrics"), `septet_replica_fleet_hosts{datacenter="dc1",state="up"} 2`, "septet_replica_fleet_recent_refusals 1", "septet_replica_fleet_relay_up{")
	for _, query := range []string{"10.1.0.7", "10.1.0.7:8443"} {
		requireFragments(t, extractText(getBody(t, base+"/search?q="+url.QueryEscape(query))), "pages/p1 10.1.0.7:8443")
	}

	agent.Kill()
	waitForOutput(t, cluster, "Its process agent is marked down", "instance", "explain", "pages/p1")
	waitForOutput(t, cluster, "dc1 1 1 0", "fleet")

	cluster.KillReplicas(1, 2, 3)
	requireFragments(t, waitForOutput(t, cluster, "dc1 1 1 0", "fleet", "--timeout", "5s"), "No report from r1, r2, r3")
}

// The state admits only DNS labels, but a refused request and its cause never reach the state.
func TestFleetPageKeepsHostileNamesAsTextInChromium(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "chromium")
	replica := sim.New(sim.Options{Seed: 1}).Replicas[0]
	replica.Start()
	node := replica.Node
	snapshot := &statuspage.Snapshot{Status: node.Status(), Stats: node.Stats(), Chain: node.Chain(), View: node.CommittedView(), Recorder: node.FleetRecorder()}
	hostileNames := []string{
		`"><script>console.log(1)</script><img src=x>`, `' onfocus='console.log(2)' autofocus x='`, `</table><meta http-equiv=refresh content="0;url=/search">`,
		"javascript:console.log(3)", "a&after=z#b", "{{.}}<!--", strings.Repeat("w", 250),
	}
	for _, name := range hostileNames {
		snapshot.Recorder.RecordRefusal(snapshot.WallTime, name, &schema.Issue{Name: schema.InstanceName{Service: name, Instance: name}}, schema.Refuse(schema.Unauthorized, "cause %s", name))
	}
	server := httptest.NewServer(statuspage.New(node.Log(), func(context.Context) (*statuspage.Snapshot, error) { return snapshot, nil }))
	defer server.Close()

	document, _, _ := renderPage(t, "hostile-fleet", server.URL+"/fleet")
	root, err := html.Parse(strings.NewReader(document))
	harness.Check(t, err)
	var texts, queries []string
	for element := range root.Descendants() {
		if element.Type == html.TextNode {
			texts = append(texts, element.Data)
		}
		for _, attribute := range element.Attr {
			if query, isSearch := strings.CutPrefix(attribute.Val, "search?"); isSearch {
				queries = append(queries, testutil.Must(url.ParseQuery(query)).Get("q"))
			} else if strings.Contains(attribute.Val, "console.log") || attribute.Val == "x" || attribute.Val == "0;url=/search" {
				t.Errorf("element %s has the attribute %v", element.Data, attribute)
			}
		}
	}
	for _, name := range hostileNames {
		for _, expected := range []string{name, name + "/" + name} {
			if !slices.Contains(texts, expected) || !slices.Contains(queries, expected) {
				t.Errorf("no link has %q as its text and its query:\n%s", expected, document)
			}
		}
	}
	requireFragments(t, extractText(document), "cause "+hostileNames[0], "No relay is registered")
}
