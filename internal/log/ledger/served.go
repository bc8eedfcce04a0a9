package ledger

import (
	"encoding/binary"
	"errors"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// The file servedName holds the 4-byte length of a head, that head and zeros. It is overwritten in place, which
// needs no free space, and without a sync. SaveHeads covers a power loss.
const (
	servedName   = "served-head"
	servedLength = 4096
)

// SaveServedHead stores a head with an origin signature before it is served, so that the next Open returns no smaller one.
// It may run concurrently with other methods, and not with itself.
func (l *Ledger) SaveServedHead(head *schema.Head) error {
	encoded := wire.Marshal(head)
	data := append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	data = append(data, make([]byte, max(0, servedLength-len(data)))...)
	file, err := disk.OpenOrCreate(l.directory, servedName, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

// AllocateServedHead gives the file its length, so that SaveServedHead succeeds on a full disk. SaveServedHead reports a failure.
func (l *Ledger) AllocateServedHead() {
	if data, _ := l.directory.ReadFile(servedName); len(data) < servedLength {
		_ = disk.WriteFile(l.directory, servedName, make([]byte, servedLength), 0o600)
	}
}

// loadServedHead raises the heads of stored. It ignores a torn file, and a head that a truncation has removed from the log.
func (l *Ledger) loadServedHead(stored *Stored) {
	data, err := l.directory.ReadFile(servedName)
	if err != nil || len(data) < 4 || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-4) {
		return
	}
	head := new(schema.Head)
	if wire.Unmarshal(data[4:][:binary.BigEndian.Uint32(data)], head) != nil || head.OriginSignature == nil ||
		head.Size <= GetHeadSize(stored.Published) || !l.containsHead(stored.Chain, head) {
		return
	}
	stored.Published = head
	if head.Size > GetHeadSize(stored.Head) {
		stored.Head = head
	}
}

// containsHead reports whether chain verifies head, and its tree is a prefix of the log.
func (l *Ledger) containsHead(chain *verify.Chain, head *schema.Head) bool {
	if chain.VerifyHead(head) != nil {
		return false
	}
	tree, err := l.Log.TreeAt(head.Size)
	return err == nil && fromTlog(tree) == head.Tree
}
