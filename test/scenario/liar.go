package scenario

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// StartLiar starts a replica as `septet-fleet liar`, which is honest if there are no behaviours.
func (c *Cluster) StartLiar(number int, behaviours ...string) {
	c.t.Helper()
	c.SetBehaviours(number, behaviours...)
	_, err := c.StartReplicaProgram(number, harness.BuildProgram(c.t, "septet-fleet"), "liar", "--config", c.ReplicaPath(number, "replica.toml"),
		"--behaviour-file", c.ReplicaPath(number, "behaviours"), "--clock-offset-file", c.ReplicaPath(number, "clock-offset"))
	harness.Check(c.t, err)
}

// ConvertToLiars restarts the given replicas one at a time with StartLiar and no behaviours.
func (c *Cluster) ConvertToLiars(numbers ...int) {
	c.t.Helper()
	for _, number := range numbers {
		harness.Check(c.t, c.Replica(number).Stop())
		c.StartLiar(number)
		c.WaitForReplica(number, "serves again", func(status *client.Status) bool { return status.WaitingFor == "" })
	}
	c.WaitUntilHealthy(AllReplicas...)
}

// SetBehaviours replaces the behaviours of a replica that StartLiar started.
func (c *Cluster) SetBehaviours(number int, behaviours ...string) {
	c.t.Helper()
	if len(behaviours) > 0 {
		c.liars = append(c.liars, devcluster.ReplicaName(number))
	}
	harness.Check(c.t, disk.WritePath(c.ReplicaPath(number, "behaviours"), []byte(strings.Join(behaviours, ",")), 0o644))
}

// SetClockOffset makes the wall clock of replicas that StartLiar started wrong by offset.
func (c *Cluster) SetClockOffset(offset time.Duration, numbers ...int) {
	c.t.Helper()
	for _, number := range numbers {
		harness.WriteFile(c.t, c.ReplicaPath(number, "clock-offset"), offset.String())
	}
	for _, number := range numbers {
		c.WaitForReplica(number, fmt.Sprint("has a clock offset of ", offset), func(status *client.Status) bool {
			return (time.Until(status.WallTime) - offset).Abs() < time.Second
		})
	}
}

// HasLied reports whether a replica has logged that behaviour changed or withheld a message.
func (c *Cluster) HasLied(number int, behaviour string) bool {
	return regexp.MustCompile(`lies told.*[\[ ]` + behaviour + `:[1-9]`).MatchString(harness.ReadFile(c.t, c.ReplicaPath(number, "replica.log")))
}

// WaitForLie waits until HasLied, so that a test cannot pass because its fault never occurred.
func (c *Cluster) WaitForLie(number int, behaviour string) {
	c.t.Helper()
	c.WaitForReplica(number, "has lied with "+behaviour, func(*client.Status) bool { return c.HasLied(number, behaviour) })
}
