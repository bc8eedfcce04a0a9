package agent

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/clienthook"
	"github.com/lomafreight/septet/schema"
)

// newAgentClient returns a client whose sender ID identifies the lock on stateDirectory in this boot of the kernel.
// A restart of the agent therefore keeps the ID, and a clone of its machine or its directory has another.
func newAgentClient(settings client.Config, stateDirectory string, logger *slog.Logger) (*client.Client, error) {
	var status unix.Stat_t
	if err := unix.Stat(stateDirectory, &status); err != nil {
		return nil, fmt.Errorf("stat %s: %w", stateDirectory, err)
	}
	bootID, err := readBootID()
	if err != nil {
		logger.Warn("cannot read the boot ID; the cluster may not distinguish a clone of this machine from it", "error", err)
	}
	digest := sha256.Sum256(fmt.Appendln(nil, bootID, status.Dev, status.Ino))
	created, err := clienthook.NewAgentClient(settings, schema.SenderID(binary.BigEndian.Uint64(digest[:]))|schema.AgentSenderFlag)
	return created.(*client.Client), err
}
