package operations

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"image/png"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

var markupOrSpace = regexp.MustCompile(`(<[^>]*>|\s)+`)

// extractText returns a document's text, with one space for each run of tags and spaces.
func extractText(document string) string {
	return html.UnescapeString(markupOrSpace.ReplaceAllString(document, " "))
}

func waitForText(t *testing.T, address, fragment string) {
	t.Helper()
	harness.WaitUntil(t, "the page says "+fragment, func() error {
		if text := extractText(getBody(t, address)); !strings.Contains(text, fragment) {
			return errors.New(text)
		}
		return nil
	})
}

// renderPage loads a page in Chromium, and returns its DOM and the colour of its banner. Screenshots
// are kept in $SEPTET_TEST_SCREENSHOTS if that is set.
func renderPage(t *testing.T, name, address string) (document string, red, green uint32) {
	t.Helper()
	screenshotPath := filepath.Join(cmp.Or(os.Getenv("SEPTET_TEST_SCREENSHOTS"), t.TempDir()), name+".png")
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(),
		"--enable-logging=stderr", "--hide-scrollbars", "--window-size=1280,1400", "--screenshot=" + screenshotPath, "--dump-dom", address,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	result := harness.Run(t, "chromium", arguments...).Expect(0)
	// The browser's own pages have a chrome:// source.
	if strings.Contains(regexp.MustCompile(`.*source: chrome://.*`).ReplaceAllString(result.Stderr, ""), ":CONSOLE") {
		t.Errorf("%s wrote to the console, as a violation of its policy does:\n%s", address, result.Stderr)
	}
	screenshot, err := png.Decode(strings.NewReader(harness.ReadFile(t, screenshotPath)))
	harness.Check(t, err)
	red, green, _, _ = screenshot.At(95, 110).RGBA()
	return result.Stdout, red, green
}

func TestStatusPageInChromium(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "chromium")
	cluster := harness.StartCluster(t, devcluster.Options{})
	address := cluster.StatusURL(7) + "/?paused"
	load := cluster.StartLoad()
	waitForText(t, address, "Healthy")
	waitForText(t, address, " median ")
	document, red, green := renderPage(t, "healthy", address)
	requireFragments(t, extractText(document), "Healthy 7 of 7 members vote", "Quorum margin 2", " leader ", "r7 this replica voting", "normal", "5 h 5", "5 quorum 7 voting", "median")
	if green <= red {
		t.Errorf("the healthy banner has red %d and green %d, expected more green", red, green)
	}
	load.Stop()

	const markup = `"><script>console.log(1)</script><img src=x>`
	document, _, _ = renderPage(t, "markup", cluster.StatusURL(7)+"/search?q="+url.QueryEscape(markup))
	requireFragments(t, extractText(document), "is not a DNS label")
	if strings.Contains(document, `<img src="x"`) || !strings.Contains(document, "&lt;script&gt;") {
		t.Errorf("the query did not stay text:\n%s", document)
	}

	cluster.KillReplicas(1, 2)
	waitForText(t, address, "Degraded, no margin 5 of 7 members vote")
	cluster.KillReplicas(3)
	waitForText(t, address, "No quorum")
	document, red, green = renderPage(t, "no-quorum", address)
	requireFragments(t, extractText(document), "No quorum 4 of 7 members vote", "Not voting: r1, r2, r3.", "Quorum margin -1", "Leader none", "r3 unreachable", "5 quorum 4 voting")
	if red <= green {
		t.Errorf("the banner without a quorum has red %d and green %d, expected more red", red, green)
	}
}

func TestStatusPageFindsAnAliasByEachOfItsNames(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.RunSeptet("group", "set", "dev", "--service", "*", "--service", "@wiki", "--network", "0.0.0.0/0").Expect(0)
	harness.WriteFile(t, cluster.HostConfigPath(), harness.ReadFile(t, cluster.HostConfigPath())+
		"[[service]]\nname = 'pages'\ninstance = 'p1'\naddress = '10.1.0.7:8443'\naliases = ['wiki']\n")
	cluster.StartReadyAgent()
	base := cluster.StatusURL(7) + "/search?q="
	waitForText(t, base+"@wiki", "pages/p1 10.1.0.7:8443")
	for _, query := range []string{"@wiki", "wiki." + devcluster.Domain} {
		requireFragments(t, extractText(getBody(t, base+query)), "pages/p1 10.1.0.7:8443", "Issue pages/p1")
	}
}

func TestStatusPageSearchAndEvidence(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	base := cluster.StatusURL(7)
	getSearchURL := func(query string) string { return base + "/search?q=" + url.QueryEscape(" "+query) }
	cluster.IssueCertificate("billing", "b1")
	cluster.IssueCertificate("unregistered", "u1")
	var commit struct{ Index int64 }
	cluster.RunSeptet("name", "register", "billing", "--instance", "b1", "--address", "10.1.0.7:8443", "--json", "--timeout", "100s").DecodeJSON(&commit)
	const row = "billing/b1 10.1.0.7:8443 dc1 dev-host entry "
	waitForText(t, getSearchURL("billing"), row)
	for query, expected := range map[string]string{
		"billing/b1": row, "B1.Billing.svc.septet.internal.": row, "spiffe://septet.internal/svc/billing": row,
		"unregistered": "Issue unregistered/u1", "unregistered.svc": "unregistered/u1 – – dev-host", "DEV-HOST": row, "unregistered/u1": "unregistered/u1 – – dev-host", "absent": "No instance has this name or host",
		"r1.replica": cluster.ReplicaAddress(1), devcluster.HostName: "Enroll dev-host", "": "Register billing/b1", "10.1.0.7:8443": "Register billing/b1",
		fmt.Sprint(commit.Index): "Register Name billing/b1 Address 10.1.0.7:8443", "0": "Entry 0: Genesis",
		"-1": "not in the log", "9223372036854775807": "not in the log", "a\x00b\xff": "not a DNS label", strings.Repeat("a", 5000): "expected at most 300",
	} {
		requireFragments(t, extractText(getBody(t, getSearchURL(query))), expected)
	}
	requireFragments(t, extractText(getBody(t, getSearchURL(devcluster.HostName))), "unregistered/u1 – – dev-host", "Issue unregistered/u1", "Register billing/b1")
	for index := range commit.Index {
		requireFragments(t, getBody(t, getSearchURL(fmt.Sprint(index))), "LeafHash")
	}

	issuer, key := cluster.OpenClient(), testutil.Must(client.GenerateKey(""))
	for index := range 101 {
		_, err := issuer.Issue(harness.NewContext(t), client.IssueRequest{Name: schema.InstanceName{Service: "load", Instance: fmt.Sprint("i", index)}, PublicKey: key.Public()})
		harness.Check(t, err)
	}
	waitForText(t, getSearchURL("load"), "next page")
	firstPage := getBody(t, getSearchURL("load"))
	secondPage := getBody(t, base+"/"+html.UnescapeString(regexp.MustCompile(`href="([^"]*)">next page`).FindStringSubmatch(firstPage)[1]))
	rows := regexp.MustCompile(`<th scope="row"><a href="search\?q=load[^>]*>`)
	if first, second := rows.FindAllString(firstPage, -1), rows.FindAllString(secondPage, -1); len(first) != 100 || len(second) != 1 || slices.Contains(first, second[0]) {
		t.Errorf("the pages have the rows %q and %q, expected 100 and then another", first, second)
	}

	page := sendRequest(t, http.MethodGet, base+"/")
	requireFragments(t, page.header.Get("Content-Security-Policy"), "default-src 'none'", "frame-ancestors 'none'")
	if forbidden := regexp.MustCompile(`<script|style=|(src|href)="(//|\w+:)`).FindString(page.body); forbidden != "" {
		t.Errorf("the page contains %q", forbidden)
	}
	for request, expected := range map[string]int{"POST /": 405, "PUT /search": 405, "GET /layout.html": 404, "GET /assets/": 404, "GET /style.css": 200} {
		method, path, _ := strings.Cut(request, " ")
		if actual := sendRequest(t, method, base+path).statusCode; actual != expected {
			t.Errorf("%s gave status %d, expected %d", request, actual, expected)
		}
	}

	// A replica lists its evidence by file name when it starts.
	harness.Check(t, cluster.Replica(7).Stop())
	harness.WriteFile(t, cluster.Path("r7", "data", "evidence", "r2.<b>equivocation"), "")
	cluster.StartReplicas(7)
	harness.Check(t, cluster.WaitUntilServing(harness.NewContext(t)))
	waitForText(t, base, "Faulty member")
	requireFragments(t, extractText(getBody(t, base)), "r2 <b>equivocation evidence/r2.<b>equivocation")
}
