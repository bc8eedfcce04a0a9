package node

import "github.com/lomafreight/septet/internal/replica/peermsg"

// Messages is peermsg.Messages, which new code uses.
var Messages = peermsg.Messages

// Former names of the types of package peermsg, which new code uses.
type (
	Message             = peermsg.Message
	Hello               = peermsg.Hello
	HelloReply          = peermsg.HelloReply
	Announce            = peermsg.Announce
	HeadUpdate          = peermsg.HeadUpdate
	Published           = peermsg.Published
	Cosign              = peermsg.Cosign
	Forward             = peermsg.Forward
	Watch               = peermsg.Watch
	Consensus           = peermsg.Consensus
	Signing             = peermsg.Signing
	Freshness           = peermsg.Freshness
	FetchEntries        = peermsg.FetchEntries
	Entries             = peermsg.Entries
	FetchSnapshot       = peermsg.FetchSnapshot
	FetchStoredSnapshot = peermsg.FetchStoredSnapshot
	SnapshotPart        = peermsg.SnapshotPart
	Tile                = peermsg.Tile
	FetchTiles          = peermsg.FetchTiles
	Tiles               = peermsg.Tiles
	FetchEvidence       = peermsg.FetchEvidence
	Evidence            = peermsg.Evidence
	FetchPrefix         = peermsg.FetchPrefix
	Prefix              = peermsg.Prefix
	Recoveries          = peermsg.Recoveries
)
