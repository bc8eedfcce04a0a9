// Package quorum is the arithmetic of Byzantine quorums.
//
// Invariant: among memberCount members, any two quorums share more than MaxFaulty members, and
// the members that are not faulty form a quorum.
package quorum

// MaxFaulty returns how many of memberCount members may lie.
func MaxFaulty(memberCount int) int { return (memberCount - 1) / 3 }

// Size returns the number of members in a quorum: ⌈(n+f+1)/2⌉.
func Size(memberCount int) int { return (memberCount + MaxFaulty(memberCount) + 2) / 2 }
