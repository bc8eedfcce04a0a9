//go:build linux

package workloads

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// serverUserID is the user nobody, which stands for every server's own.
const serverUserID = 65534

// A serverRecipe runs the blocks of docs/servers.md whose names begin with service.
type serverRecipe struct {
	service, configFile string
	// startScript runs as serverUserID, in the directory that stands for /srv.
	startScript string
	port        int
	// startTLSFlag is for openssl s_client.
	startTLSFlag string
	// expectedRefusal, unless empty, is what a client of another service prints.
	expectedOutput, expectedRefusal string
}

var serverRecipes = []serverRecipe{
	{"postgres", "postgresql.conf", `initdb --no-sync --no-locale -U frontend postgres; cp postgresql.conf pg_hba.conf pg_ident.conf postgres
		postgres --single -D postgres postgres <role.sql
		exec postgres -D postgres -k "$PWD"`, 5432, "-starttls postgres", "frontend", "certificate authentication failed"},
	{"mariadb", "my.cnf", `set -- --defaults-file="$PWD/my.cnf" --datadir="$PWD/mariadb" --innodb-log-file-size=4M --skip-name-resolve
		mariadb-install-db "$@" --skip-test-db
		exec mariadbd "$@" --socket="$PWD/mariadb.sock" --init-file="$PWD/user.sql"`, 3306, "-starttls mysql", "frontend@%", "Access denied"},
	{"etcd", "etcd.env", "set -a; . ./etcd.env; exec etcd", 2379, "", "OK", "deadline exceeded"},
	{"mongo", "mongod.yml", "mkdir mongo; exec mongod --config mongod.yml --dbpath mongo --nounixsocket", 27018, "", "'ok': 1", ""},
	{"haproxy", "haproxy.cfg", "exec haproxy -W -S $PWD/haproxy.sock -f haproxy.cfg", 4443, "", "hello, frontend.svc", "403"},
	{"traefik", "routes.yml", `exec traefik --global.checknewversion=false --entrypoints.main.address=10.1.0.7:5443 --providers.file.filename="$PWD/routes.yml"`,
		5443, "", "hello, traefik.svc", ""},
}

func testServers(t *testing.T, cluster *harness.Cluster) {
	harness.RequirePrograms(t, "postgres", "initdb", "psql", "mariadbd", "mariadb", "etcd", "etcdctl", "mongod", "haproxy", "traefik", "curl", "openssl", "setpriv", "socat")
	directory, err := os.MkdirTemp("", "septet-servers") //nolint:usetesting // Another user cannot enter t.TempDir.
	harness.Check(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	if err := os.Chown(directory, serverUserID, serverUserID); err != nil {
		testutil.SkipForMissingRequirement(t, "only root can run the servers as another user: "+err.Error())
	}
	// The environment of mongod has the Python with PyMongo.
	mongodPath, _ := exec.LookPath("mongod")
	mongodPath, err = filepath.EvalSymlinks(mongodPath)
	harness.Check(t, err)
	getBlock := func(name string) string {
		block := harness.ReadManualBlock(t, "../../docs/servers.md", name)
		block = regexp.MustCompile(`, owner = "\w+"`).ReplaceAllString(block, "")
		block = strings.ReplaceAll(block, "python3", filepath.Join(filepath.Dir(mongodPath), "python3"))
		return strings.NewReplacer("/srv/frontend-tls", "frontend-tls", "/srv", directory, `"mariadb", `, `"mariadb", "--socket=../mariadb.sock", `, `"psql"`, `"psql", "-h", "`+directory+`"`,
			"files = {", fmt.Sprintf("files = {owner = '%d', ", serverUserID)).Replace(block)
	}
	blockNames := map[string]string{"pg_hba.conf": "postgres-hba", "pg_ident.conf": "postgres-ident", "role.sql": "postgres-role",
		"user.sql": "mariadb-user", "rotate.py": "mongo-rotate", "reload-haproxy": "haproxy-reload"}
	services := []string{formatService("frontend", "servers", "") + "files.extra = ['combined.pem']\n", formatService("ledger", "servers", "")}
	for _, recipe := range serverRecipes {
		blockNames[recipe.configFile] = recipe.service + "-config"
		services = append(services, getBlock(recipe.service+"-service"))
	}
	for fileName, blockName := range blockNames {
		harness.Check(t, os.Chown(harness.WriteFile(t, filepath.Join(directory, fileName), getBlock(blockName)), serverUserID, serverUserID))
	}
	h := joinHost(t, cluster, "servers", "dc1")
	h.configureAgent(strings.Join(services, ""))
	h.startAgent()
	var group sync.WaitGroup
	for _, recipe := range serverRecipes {
		clientScript := getBlock("client") + getBlock(recipe.service+"-client")
		group.Go(func() {
			t.Run(recipe.service, func(subtest *testing.T) {
				harness.WaitUntil(subtest, "the agent delivers the files", func() error {
					_, err := os.Stat(filepath.Join(directory, recipe.service+"-tls", "crl.pem"))
					return err
				})
				// The server outlives the subtest, since HAProxy is Traefik's backend.
				h.startScript(recipe.service, fmt.Sprintf("cd %s; HOME=$PWD exec setpriv --reuid %d --regid %[2]d --clear-groups --pdeathsig keep env -u XDG_CONFIG_HOME sh -ec %s",
					devcluster.QuoteForShell(directory), serverUserID, devcluster.QuoteForShell(recipe.startScript)))
				recipe.checkAcrossRenewals(h.forTest(subtest), clientScript)
			})
		})
	}
	group.Wait()
	h.waitForAgent("")

	// Each reload must also work once the server's certificate has expired.
	h.agent.Kill()
	for _, recipe := range serverRecipes {
		h.waitForScript("openssl x509 -noout -checkend 0 -in "+filepath.Join(directory, recipe.service+"-tls", "cert.pem"), 1, "will expire")
	}
	time.Sleep(time.Second) // A certificate is valid throughout its last second.
	h.startAgent()
	for _, recipe := range serverRecipes {
		h.waitForScript(getBlock("client")+getBlock(recipe.service+"-client"), 0, recipe.expectedOutput)
	}
	h.waitForAgent("")
}

// checkAcrossRenewals expects every request after the first success to succeed, until the server has presented four certificates.
func (r *serverRecipe) checkAcrossRenewals(h *host, clientScript string) {
	harness.WaitUntil(h.t, "the server answers", func() error { return h.runScript(clientScript).Match(0, r.expectedOutput) })
	if r.expectedRefusal != "" {
		h.runScript("! {\n"+strings.ReplaceAll(clientScript, "frontend-tls", "ledger-tls")+"}").Expect(0, r.expectedRefusal)
	}
	handshakeScript := fmt.Sprintf("openssl s_client %s -connect %s.svc.%s:%d </dev/null", r.startTLSFlag, r.service, devcluster.Domain, r.port)
	serials := serialSet{}
	harness.WaitUntil(h.t, "the server presents renewed certificates", func() error {
		time.Sleep(500 * time.Millisecond) // Each iteration starts several processes.
		h.runScript(clientScript).Expect(0, r.expectedOutput)
		handshake := h.runScript(handshakeScript)
		block, _ := pem.Decode([]byte(handshake.Stdout))
		if block == nil {
			h.t.Fatalf("the server presented no certificate: %s", handshake.Stderr)
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		harness.Check(h.t, err)
		return serials.addCertificate(certificate, 4)
	})
}
