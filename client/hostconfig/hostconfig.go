// Package hostconfig configures a client from the file that the septet command and the agent use.
package hostconfig

import (
	"cmp"
	"fmt"
	"os"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
)

// Load reads the host configuration at path, or at $SEPTET_CONFIG if path is empty, and the host
// key that it names. That key can obtain every certificate that the host is granted.
func Load(path string) (client.Config, error) {
	path = cmp.Or(path, os.Getenv(config.HostEnvironmentVariable))
	if path == "" {
		return client.Config{}, fmt.Errorf("no host configuration: path is empty and %s is not set", config.HostEnvironmentVariable)
	}
	host, err := config.LoadHost(path)
	if err != nil {
		return client.Config{}, err
	}
	clientConfig := client.Config(clientconfig.Build(host, nil))
	if host.HostKeyFile != "" {
		clientConfig.HostKey, err = config.LoadPrivateKey(host.HostKeyFile)
	}
	return clientConfig, err
}
