package schema

// IsSizeLost reports whether size is above the tree of the recovery, which has Terms, and at most its LostSize.
func (r *Recovery) IsSizeLost(size int64) bool { return r.Tree.Size < size && size <= r.Terms.LostSize }

// ExplainsCosignatures reports whether correct members may have cosigned an unverified head on a branch that
// the recovery has dropped. The head may be of a dropped epoch, and its cosignatures cover only its tree and time.
func (r *RecoveryRecord) ExplainsCosignatures(head *Head) bool {
	if r.IsSizeLost(head.Size) && (r.Link == nil || head.Size < r.Link.Boundary.Size) {
		return true // a leader whose clock was ahead may have dated it after the recovery
	}
	return r.MayHaveDropped(head.Seal.Epoch, head.Tree) || head.Size > r.Tree.Size && head.Seal.CosignatureTime() <= uint64(r.Terms.Time.Time().Unix())
}
