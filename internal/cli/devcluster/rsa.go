package devcluster

import (
	"context"
	"io"
	"os"
	"strings"
	"time"
)

// CreateRSARoot deals a self-signed RSA root, unless the cluster has an active one, and waits until it issues. It lets the
// host use that, and certify any IP address and localhost. The progress of the dealer goes to progress.
func (c *Cluster) CreateRSARoot(ctx context.Context, progress io.Writer) error {
	isActive := func() (bool, error) {
		output, err := c.Run(ctx, "rsa", "list", commandTimeout)
		return strings.Contains(string(output), " is active,"), err
	}
	if found, err := isActive(); found || err != nil {
		return err
	}
	if err := c.setHostGrant(ctx, "--issuer=frost,rsa", "--certify-addresses", "--dns-suffix=localhost"); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(c.Directory, "rsa-")
	if err != nil {
		return err
	}
	if _, err := c.Run(ctx, "rsa", "prepare", directory+"/plan.json", commandTimeout); err != nil {
		return err
	}
	deal := c.Command(ctx, "rsa", "deal", directory+"/plan.json", "--out", directory)
	deal.Stderr = progress
	if err := deal.Run(); err != nil {
		return err
	}
	for _, step := range []string{"add", "certify"} {
		if _, err := c.Run(ctx, "rsa", step, directory, commandTimeout); err != nil {
			return err
		}
	}
	for {
		if found, err := isActive(); found || err != nil {
			return err
		}
		time.Sleep(pollInterval)
	}
}
