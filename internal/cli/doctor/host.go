package doctor

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
)

// probeTimeout bounds a check that makes one call, so that it leaves time for the others.
const probeTimeout = 5 * time.Second

// CheckHost checks the host or admin machine whose configuration is at path.
func CheckHost(ctx context.Context, path string, host *config.Host) *Report {
	r := new(Report)
	hostKey := r.checkHostKeys(host)
	r.checkHostModes(path, host)
	if host.HostKeyFile != "" {
		r.checkHostDisks(host)
		end := r.beginCheck("listeners")
		r.checkUnauthenticatedListener("agent.dns_listen", host.Agent.DNSListen)
		r.checkUnauthenticatedListener("agent.status_listen", host.Agent.StatusListen)
		end("those without authentication are on loopback")
		r.checkAgent(ctx, host)
	}
	end := r.beginCheck("genesis")
	cluster, err := blocking.New(clientconfig.Build(host, hostKey))
	if err != nil {
		r.fail(err.Error(), "Correct %s.", path)
		return r
	}
	defer cluster.Close()
	if chain, err := cluster.GetChain(ctx); err == nil {
		end("the replicas prove that they serve %s, with hash %s", chain.Genesis().Domain, host.GenesisHash)
	}
	if observation := r.checkCluster(ctx, cluster); observation != nil && hostKey != nil && len(observation.listReporters("", isServing)) > observation.Membership.MaxFaulty() {
		r.checkEnrolment(ctx, cluster, observation.Size-1)
	}
	return r
}

// checkHostKeys returns the host key, or nil.
func (r *Report) checkHostKeys(host *config.Host) (hostKey ed25519.PrivateKey) {
	paths := listKeyFiles(host)
	defer r.beginCheck("keys")("configured key files: %d, all valid", len(paths))
	for _, path := range paths {
		key, err := config.LoadPrivateKey(path)
		if err != nil {
			r.fail(err.Error(), "Run `septet doctor` as the file's owner. `septet host join` creates a host key, and `septet key generate` the others.")
		} else if path == host.HostKeyFile {
			hostKey = key
		}
	}
	return hostKey
}

func listKeyFiles(host *config.Host) (paths []string) {
	for _, path := range append(host.ListSigningKeyPaths(), &host.HostKeyFile) {
		if *path != "" {
			paths = append(paths, *path)
		}
	}
	return paths
}

func (r *Report) checkHostModes(path string, host *config.Host) {
	defer r.beginCheck("file modes")("only their owner can read the keys, and no file is writable by all")
	for _, keyFile := range listKeyFiles(host) {
		r.checkSecret(keyFile)
	}
	for _, protected := range []string{path, filepath.Dir(path), host.StateDirectory} {
		r.checkProtected(protected)
	}
	// The sticky bit does not prevent a new service file.
	servicePaths, _ := host.ListServiceFiles() // LoadServiceFiles reports the failure
	for _, servicePath := range append(servicePaths, host.Agent.ServiceDirectory) {
		r.checkNotWorldWritable(servicePath, 0)
	}
	for _, service := range host.Services {
		if service.ACME != nil {
			// The group may read it, since the workload's ACME client needs it too.
			if info := r.stat(service.ACME.KeyFile); info != nil && info.Mode().Perm()&0o007 != 0 {
				r.fail(fmt.Sprintf("%s has mode %04o, which lets every user obtain certificates of %s", service.ACME.KeyFile, info.Mode().Perm(), service.InstanceName()),
					"Run `chmod o= %s`, and replace the key.", service.ACME.KeyFile)
			}
		}
		if service.Files == nil {
			continue
		}
		r.checkProtected(service.Files.Directory)
		if mode, _ := service.Files.ParseKeyMode(); mode&0o007 != 0 {
			r.warn(fmt.Sprintf("key_mode of %s is %04o, which gives every user its private key", service.InstanceName(), mode),
				"Set files.owner, or files.group with key_mode = \"0640\".")
		}
	}
}

func (r *Report) checkHostDisks(host *config.Host) {
	defer r.beginCheck("disks")("the state and credential directories are writable and have space")
	r.checkDisk(host.StateDirectory, smallLowSpace)
	for _, service := range host.Services {
		if service.Files != nil {
			r.checkDisk(findExistingPath(service.Files.Directory, os.Stat), smallLowSpace) // The agent creates the target of a link.
		}
	}
}

func (r *Report) checkAgent(ctx context.Context, host *config.Host) {
	if host.Agent.StatusListen == "" {
		return
	}
	defer r.beginCheck("agent")("it is running and ready")
	status, err := getAgentStatus(ctx, getDialAddress(host.Agent.StatusListen))
	if err != nil {
		r.warn("it does not answer: "+err.Error(), "Start `septet agent`. Without it this host renews no certificate and serves no DNS.")
		return
	}
	for _, problem := range status.Problems {
		r.fail(problem, "Fix the other findings first, then read the agent's log. It retries by itself.")
	}
	if status.NamesFresh && !status.ServeStaleUntil.IsZero() {
		r.warn("DNS may serve stale names until "+status.ServeStaleUntil.Format(time.RFC3339), "Remove agent.serve_stale_until, and reload the agent.")
	}
	loaded := map[schema.InstanceName]bool{}
	for _, instance := range status.Instances {
		loaded[instance.InstanceName] = true
		if instance.Withdrawn != "" {
			r.warn(fmt.Sprintf("the endpoint of %s is withdrawn: %s", instance.InstanceName, instance.Withdrawn), "Check the workload and its [service.health] settings.")
		}
	}
	for _, service := range host.Services {
		if !loaded[service.InstanceName()] {
			r.fail(fmt.Sprintf("%s is configured, but the agent has not loaded it", service.InstanceName()), "Reload the agent with SIGHUP, and read its log if it refuses the configuration.")
		}
	}
}

func getAgentStatus(ctx context.Context, address string) (*agent.Status, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/readyz", nil)
	if err != nil {
		return nil, err
	}
	// The agent is local, so no proxy applies.
	response, err := (&http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	status := new(agent.Status)
	return status, json.NewDecoder(io.LimitReader(response.Body, 16<<20)).Decode(status)
}

// checkEnrolment makes a read that only an enrolled key may make.
func (r *Report) checkEnrolment(ctx context.Context, cluster *blocking.Client, index int64) {
	defer r.beginCheck("enrolment")("the cluster accepts the host key")
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, _, err := cluster.GetReceipt(ctx, index); client.IsRejected(err, schema.Unauthorized) {
		r.fail("the host key is not enrolled, or has been revoked", "%s", r.recommendChange("Run `septet host join` with a token. A revoked host needs a new key, so remove the old one first."))
	} else if err != nil {
		r.warn(err.Error(), "Run `septet doctor` again, with a longer --timeout.")
	}
}
