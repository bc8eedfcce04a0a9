// Package curve is the edwards25519 group arithmetic of the batch paths: linear combinations of many
// points, and many multiples of the base point. Field arithmetic is that of CIRCL or of vector code, and
// scalars are those of filippo.io/edwards25519, whose points serve everything else and are the reference in tests.
// journal/curve-arithmetic.md has the measurements that justify a second point type.
//
// Invariants: a Point that this package returns is on the curve, though not always of prime order;
// the formulas are complete, so no input is a special case; MultiplyBase, MultiplyBaseAll, Add, IsIdentity,
// Normalize and ComputeSharedSecrets take time independent of their inputs, and the rest is for public values only.
package curve
