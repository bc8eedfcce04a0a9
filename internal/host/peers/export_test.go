package peers

import (
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

const StandbyTimeout, IdleCheckInterval = standbyTimeout, idleCheckInterval

var ErrPacketsLost = errPacketsLost

func (c *Connection) GetIdleTimeout() time.Duration { return c.getIdleTimeout() }

func (p *Peer) GetConnectionState() calling.ConnectionState { return p.getConnectionState() }

func (p *Peer) GetMember() *schema.Member { return p.getMember() }
