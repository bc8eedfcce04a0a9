//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These routines use only Z16 to Z31, which SSE code cannot address, so they need no VZEROUPPER.
// No branch and no address depends on a limb.

#define LOAD(p, r0, r1, r2, r3, r4) \
	VMOVDQU64 0(p), r0; \
	VMOVDQU64 64(p), r1; \
	VMOVDQU64 128(p), r2; \
	VMOVDQU64 192(p), r3; \
	VMOVDQU64 256(p), r4

#define STORE(r0, r1, r2, r3, r4, p) \
	VMOVDQU64 r0, 0(p); \
	VMOVDQU64 r1, 64(p); \
	VMOVDQU64 r2, 128(p); \
	VMOVDQU64 r3, 192(p); \
	VMOVDQU64 r4, 256(p)

// APPLY combines Z16 to Z20 with the limbs at p.
#define APPLY(op, p) \
	op 0(p), Z16, Z16; \
	op 64(p), Z17, Z17; \
	op 128(p), Z18, Z18; \
	op 192(p), Z19, Z19; \
	op 256(p), Z20, Z20

// CARRY brings Z16 to Z20 from below 2^62 to below 2^51 + 2^16. The top carry wraps as 2^255 = 19.
#define CARRY \
	VPBROADCASTQ limbMask<>(SB), Z31; \
	VPSRLQ $51, Z16, Z26; \
	VPSRLQ $51, Z17, Z27; \
	VPSRLQ $51, Z18, Z28; \
	VPSRLQ $51, Z19, Z29; \
	VPSRLQ $51, Z20, Z30; \
	VPANDQ Z31, Z16, Z16; \
	VPANDQ Z31, Z17, Z17; \
	VPANDQ Z31, Z18, Z18; \
	VPANDQ Z31, Z19, Z19; \
	VPANDQ Z31, Z20, Z20; \
	VPMADD52LUQ.BCST nineteen<>(SB), Z30, Z16; \
	VPADDQ Z26, Z17, Z17; \
	VPADDQ Z27, Z18, Z18; \
	VPADDQ Z28, Z19, Z19; \
	VPADDQ Z29, Z20, Z20

// A product has ten columns, Z16 to Z25. ROW adds one half of the products of Z26 to Z30 and the
// limb at offset(DX) to five of them.
#define ROW(op, offset, c0, c1, c2, c3, c4) \
	VMOVDQU64 offset(DX), Z31; \
	op Z31, Z26, c0; \
	op Z31, Z27, c1; \
	op Z31, Z28, c2; \
	op Z31, Z29, c3; \
	op Z31, Z30, c4

#define ZERO(r) VPXORQ r, r, r
#define DOUBLE(r) VPADDQ r, r, r
#define EACH(op, r0, r1, r2, r3, r4) op(r0); op(r1); op(r2); op(r3); op(r4)

// FOLD adds 19 times an upper column to a lower one.
#define FOLD(upper, lower) \
	VPMULLQ.BCST nineteen<>(SB), upper, upper; \
	VPADDQ upper, lower, lower

// func multiply(out, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD(SI, Z26, Z27, Z28, Z29, Z30)
	EACH(ZERO, Z16, Z17, Z18, Z19, Z20)
	EACH(ZERO, Z21, Z22, Z23, Z24, Z25)

	// The high half of a product has weight 2^52: twice that of the next column.
	ROW(VPMADD52HUQ, 0, Z17, Z18, Z19, Z20, Z21)
	ROW(VPMADD52HUQ, 64, Z18, Z19, Z20, Z21, Z22)
	ROW(VPMADD52HUQ, 128, Z19, Z20, Z21, Z22, Z23)
	ROW(VPMADD52HUQ, 192, Z20, Z21, Z22, Z23, Z24)
	ROW(VPMADD52HUQ, 256, Z21, Z22, Z23, Z24, Z25)
	EACH(DOUBLE, Z16, Z17, Z18, Z19, Z20)
	EACH(DOUBLE, Z21, Z22, Z23, Z24, Z25)
	ROW(VPMADD52LUQ, 0, Z16, Z17, Z18, Z19, Z20)
	ROW(VPMADD52LUQ, 64, Z17, Z18, Z19, Z20, Z21)
	ROW(VPMADD52LUQ, 128, Z18, Z19, Z20, Z21, Z22)
	ROW(VPMADD52LUQ, 192, Z19, Z20, Z21, Z22, Z23)
	ROW(VPMADD52LUQ, 256, Z20, Z21, Z22, Z23, Z24)

	// Each column is below 15 * 2^52, so each sum is below 300 * 2^52 < 2^61.
	FOLD(Z21, Z16)
	FOLD(Z22, Z17)
	FOLD(Z23, Z18)
	FOLD(Z24, Z19)
	FOLD(Z25, Z20)
	CARRY
	STORE(Z16, Z17, Z18, Z19, Z20, DI)
	RET

// func add(out, a, b *element)
TEXT ·add(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD(SI, Z16, Z17, Z18, Z19, Z20)
	APPLY(VPADDQ, DX)
	CARRY
	STORE(Z16, Z17, Z18, Z19, Z20, DI)
	RET

// func subtract(out, a, b *element)
TEXT ·subtract(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX

	// Adding 4p keeps every limb positive.
	VPBROADCASTQ fourP<>+0(SB), Z16
	VPBROADCASTQ fourP<>+8(SB), Z17
	VMOVDQA64 Z17, Z18
	VMOVDQA64 Z17, Z19
	VMOVDQA64 Z17, Z20
	APPLY(VPADDQ, SI)
	APPLY(VPSUBQ, DX)
	CARRY
	STORE(Z16, Z17, Z18, Z19, Z20, DI)
	RET

#define LOAD_MASKED(offset, r0, r1, r2, r3, r4) \
	VMOVDQU64 (offset+0)(AX), K1, r0; \
	VMOVDQU64 (offset+64)(AX), K1, r1; \
	VMOVDQU64 (offset+128)(AX), K1, r2; \
	VMOVDQU64 (offset+192)(AX), K1, r3; \
	VMOVDQU64 (offset+256)(AX), K1, r4

// SCAN copies the two elements at offset in entry |digit| of the table to Z16 to Z25.
#define SCAN(offset, label) \
	MOVQ SI, AX; \
	MOVQ $(const_maxMagnitude+1), CX; \
	VPABSQ Z29, Z31; \
label: \
	VPTESTNMQ Z31, Z31, K1; \
	LOAD_MASKED(offset, Z16, Z17, Z18, Z19, Z20); \
	LOAD_MASKED(offset+320, Z21, Z22, Z23, Z24, Z25); \
	VPADDQ Z30, Z31, Z31; \
	ADDQ $addend__size, AX; \
	DECQ CX; \
	JNZ label

#define SWAP_MASKED(a, b) \
	VMOVDQA64 a, Z28; \
	VMOVDQA64 b, K2, a; \
	VMOVDQA64 Z28, K2, b

// NEGATE_MASKED subtracts a limb from that of 2p, which leaves it below 2^52 without a carry.
#define NEGATE_MASKED(offset, r) \
	VPSRLQ.BCST $1, fourP<>+offset(SB), Z28; \
	VPSUBQ r, Z28, K2, r

// func selectAddend(out *addend, table *addendTable, digits *[8]int8)
TEXT ·selectAddend(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ table+8(FP), SI
	MOVQ digits+16(FP), DX
	VPMOVSXBQ (DX), Z29
	VPMOVQ2M Z29, K2 // the negative digits
	VPTERNLOGQ $0xff, Z30, Z30, Z30 // -1

	// Negating a point exchanges its sum and difference, and negates t.
	SCAN(addend_sum, sumAndDifference)
	SWAP_MASKED(Z16, Z21)
	SWAP_MASKED(Z17, Z22)
	SWAP_MASKED(Z18, Z23)
	SWAP_MASKED(Z19, Z24)
	SWAP_MASKED(Z20, Z25)
	STORE(Z16, Z17, Z18, Z19, Z20, DI)
	ADDQ $320, DI
	STORE(Z21, Z22, Z23, Z24, Z25, DI)

	SCAN(addend_t, tAndZ)
	NEGATE_MASKED(0, Z16)
	NEGATE_MASKED(8, Z17)
	NEGATE_MASKED(8, Z18)
	NEGATE_MASKED(8, Z19)
	NEGATE_MASKED(8, Z20)
	ADDQ $320, DI
	STORE(Z16, Z17, Z18, Z19, Z20, DI)
	ADDQ $320, DI
	STORE(Z21, Z22, Z23, Z24, Z25, DI)
	RET

// func permuteElement(out *element, table *sharedTable, indexes *vector)
TEXT ·permuteElement(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ table+8(FP), SI
	MOVQ indexes+16(FP), DX
	VMOVDQU64 (DX), Z31
	LOAD(SI, Z16, Z17, Z18, Z19, Z20)
	VPERMT2Q 320(SI), Z31, Z16
	VPERMT2Q 384(SI), Z31, Z17
	VPERMT2Q 448(SI), Z31, Z18
	VPERMT2Q 512(SI), Z31, Z19
	VPERMT2Q 576(SI), Z31, Z20
	STORE(Z16, Z17, Z18, Z19, Z20, DI)
	RET

DATA limbMask<>+0(SB)/8, $0x7ffffffffffff
GLOBL limbMask<>(SB), RODATA|NOPTR, $8

DATA nineteen<>+0(SB)/8, $19
GLOBL nineteen<>(SB), RODATA|NOPTR, $8

// The lowest limb of 4p, then each of the other four.
DATA fourP<>+0(SB)/8, $0x1fffffffffffb4
DATA fourP<>+8(SB)/8, $0x1ffffffffffffc
GLOBL fourP<>(SB), RODATA|NOPTR, $16
