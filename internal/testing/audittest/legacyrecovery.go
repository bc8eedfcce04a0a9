package audittest

import (
	"maps"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// RecoverByRecord has the key of admin approve a recovery to the last Publish, as before state version 4. It ends the epoch by rotating
// the key of r7, and serves a record that three members endorse.
func (l *Log) RecoverByRecord(admin string) { l.RecoverWithLostSize(admin, 0) }

// RecoverWithLostSize is RecoverByRecord with a signed size of the dropped branch. It does not pad the log.
func (l *Log) RecoverWithLostSize(admin string, lostSize int64) {
	adminKey, endorsers := verifytest.DeriveKey(admin), l.chain.Latest().Members[:3]
	record := schema.RecoveryRecord{Admins: schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(adminKey)}}}
	record.Recovery = schema.Recovery{Tree: l.head.Tree, Terms: &schema.RecoveryTerms{Epoch: l.chain.Epoch(), Time: l.Time, LostSize: lostSize}}
	if len(l.unstored) > 0 { // SkipEpochs has padded the log
		record.Terms.Head = l.head
	}
	record.Approvals = []schema.Approval{{Key: schema.PublicKeyOf(adminKey), Signature: schema.Sign(adminKey, record.ApprovalMessage(l.hash))}}
	l.Time += 1000
	l.RotateKey(6)
	record.Link = &l.chain.LinksFrom(record.Terms.Epoch)[0]
	for _, member := range endorsers {
		signature := schema.Sign(l.keys[member.SigningKey], record.EndorsementMessage(l.hash))
		record.Endorsements = append(record.Endorsements, schema.Approval{Key: member.SigningKey, Signature: signature})
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recoveries = append(l.recoveries, record)
}

func (l *Log) buildRecoveriesReply(endEpoch uint64) *protocol.RecoveriesReply {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	records := slices.DeleteFunc(slices.Clone(l.recoveries), func(r schema.RecoveryRecord) bool { return endEpoch > 0 && r.Terms.Epoch >= endEpoch })
	return &protocol.RecoveriesReply{Records: records[max(0, len(records)-protocol.MaxRecoveryRecords):]}
}

// SkipEpochs resumes the log in the latest epoch of lost, with its keys. Unless keepsChain is set, the
// members cosign the padding as a boundary instead, which correct ones never do.
func (l *Log) SkipEpochs(lost *Log, keepsChain bool) {
	entry := schema.NewLostEpochsEntry(lost.chain.LinksFrom(0), lost.chain.Epoch())
	for l.Machine.View().AcceptsLostEpochs(entry) {
		l.unstored = append(l.unstored, l.Machine.ExecuteLostEpochs(entry).Entries...)
	}
	maps.Copy(l.keys, lost.keys)
	if keepsChain {
		l.ForgetEpochs(lost.chain)
	} else {
		l.Publish()
	}
}
