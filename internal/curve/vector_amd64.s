//go:build !purego

// Arithmetic modulo p = 2^255-19 on eight lanes per register, without branches.
// Each function handles the two halves of a vector, at offsets 0 and 320.
//
//	Z0-Z4    limbs of the first operand, then carries
//	Z5-Z9    limbs of the second operand
//	Z10-Z18  sums of the products' low 52 bits, columns 0-8; Z10-Z14 are the result
//	Z19-Z27  sums of the products' high bits, columns 0-8
//	Z30      2^51-1
//	Z31      19

#include "textflag.h"

#define LOAD_CONSTANTS \
	VPBROADCASTQ constants<>+0(SB), Z30; \
	VPBROADCASTQ constants<>+8(SB), Z31

#define LOAD(offset, pointer, r0, r1, r2, r3, r4) \
	VMOVDQU64 (offset+0)(pointer), r0;   \
	VMOVDQU64 (offset+64)(pointer), r1;  \
	VMOVDQU64 (offset+128)(pointer), r2; \
	VMOVDQU64 (offset+192)(pointer), r3; \
	VMOVDQU64 (offset+256)(pointer), r4

#define STORE(offset) \
	VMOVDQU64 Z10, (offset+0)(DI);   \
	VMOVDQU64 Z11, (offset+64)(DI);  \
	VMOVDQU64 Z12, (offset+128)(DI); \
	VMOVDQU64 Z13, (offset+192)(DI); \
	VMOVDQU64 Z14, (offset+256)(DI)

#define SPLIT(limb, carry) \
	VPSRLQ $51, limb, carry; \
	VPANDQ Z30, limb, limb

// CARRY takes limbs below 2^60 to limbs below 2^51 + 19*2^9.
#define CARRY \
	SPLIT(Z14, Z4); SPLIT(Z10, Z0); SPLIT(Z11, Z1); SPLIT(Z12, Z2); SPLIT(Z13, Z3); \
	VPMADD52LUQ Z31, Z4, Z10; \
	VPADDQ      Z0, Z11, Z11; \
	VPADDQ      Z1, Z12, Z12; \
	VPADDQ      Z2, Z13, Z13; \
	VPADDQ      Z3, Z14, Z14

#define CLEAR(low, high) \
	VPXORQ low, low, low; \
	VPXORQ high, high, high

#define CLEAR_COLUMNS \
	CLEAR(Z10, Z19); CLEAR(Z11, Z20); CLEAR(Z12, Z21); CLEAR(Z13, Z22); CLEAR(Z14, Z23); \
	CLEAR(Z15, Z24); CLEAR(Z16, Z25); CLEAR(Z17, Z26); CLEAR(Z18, Z27)

#define PRODUCT(a, b, low, high) \
	VPMADD52LUQ a, b, low; \
	VPMADD52HUQ a, b, high

#define DOUBLE(low, high) \
	VPADDQ low, low, low; \
	VPADDQ high, high, high

// MERGE adds the previous column's high bits, whose weight is 2^52 = 2*2^51.
#define MERGE(high, column) \
	VPADDQ high, high, high; \
	VPADDQ high, column, column

// FOLD uses 2^255 = 19 modulo p.
#define FOLD(upper, lower) \
	VPMULLQ Z31, upper, upper; \
	VPADDQ  upper, lower, lower

// Products are below 2^103, so a merged column is below 10*2^52, and a folded
// one below 200*2^52 < 2^60.
#define REDUCE_COLUMNS \
	MERGE(Z23, Z15); MERGE(Z24, Z16); MERGE(Z25, Z17); MERGE(Z26, Z18); VPADDQ Z27, Z27, Z27; \
	MERGE(Z19, Z11); MERGE(Z20, Z12); MERGE(Z21, Z13); MERGE(Z22, Z14);                       \
	FOLD(Z27, Z14); FOLD(Z15, Z10); FOLD(Z16, Z11); FOLD(Z17, Z12); FOLD(Z18, Z13);           \
	CARRY

#define APPLY(operation, offset) \
	operation (offset+0)(DX), Z10, Z10;   \
	operation (offset+64)(DX), Z11, Z11;  \
	operation (offset+128)(DX), Z12, Z12; \
	operation (offset+192)(DX), Z13, Z13; \
	operation (offset+256)(DX), Z14, Z14

#define ADD_HALF(offset) \
	LOAD(offset, SI, Z10, Z11, Z12, Z13, Z14); \
	APPLY(VPADDQ, offset); CARRY; STORE(offset)

// Z5 is the lowest limb of 2*p, and Z6 each of the others.
#define SUBTRACT_HALF(offset) \
	VPADDQ (offset+0)(SI), Z5, Z10;   \
	VPADDQ (offset+64)(SI), Z6, Z11;  \
	VPADDQ (offset+128)(SI), Z6, Z12; \
	VPADDQ (offset+192)(SI), Z6, Z13; \
	VPADDQ (offset+256)(SI), Z6, Z14; \
	APPLY(VPSUBQ, offset); CARRY; STORE(offset)

#define ROW(a, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	PRODUCT(a, Z5, l0, h0); PRODUCT(a, Z6, l1, h1); PRODUCT(a, Z7, l2, h2); PRODUCT(a, Z8, l3, h3); PRODUCT(a, Z9, l4, h4)

#define MULTIPLY_HALF(offset) \
	LOAD(offset, SI, Z0, Z1, Z2, Z3, Z4);                      \
	LOAD(offset, DX, Z5, Z6, Z7, Z8, Z9);                      \
	CLEAR_COLUMNS;                                             \
	ROW(Z0, Z10, Z11, Z12, Z13, Z14, Z19, Z20, Z21, Z22, Z23); \
	ROW(Z1, Z11, Z12, Z13, Z14, Z15, Z20, Z21, Z22, Z23, Z24); \
	ROW(Z2, Z12, Z13, Z14, Z15, Z16, Z21, Z22, Z23, Z24, Z25); \
	ROW(Z3, Z13, Z14, Z15, Z16, Z17, Z22, Z23, Z24, Z25, Z26); \
	ROW(Z4, Z14, Z15, Z16, Z17, Z18, Z23, Z24, Z25, Z26, Z27); \
	REDUCE_COLUMNS; STORE(offset)

// SQUARE_HALF sums the ten cross products, doubles them, and adds the five squares.
#define SQUARE_HALF(offset) \
	LOAD(offset, SI, Z0, Z1, Z2, Z3, Z4);                                                                       \
	CLEAR_COLUMNS;                                                                                              \
	PRODUCT(Z0, Z1, Z11, Z20); PRODUCT(Z0, Z2, Z12, Z21); PRODUCT(Z0, Z3, Z13, Z22); PRODUCT(Z0, Z4, Z14, Z23); \
	PRODUCT(Z1, Z4, Z15, Z24); PRODUCT(Z2, Z4, Z16, Z25); PRODUCT(Z3, Z4, Z17, Z26);                            \
	PRODUCT(Z1, Z2, Z13, Z22); PRODUCT(Z1, Z3, Z14, Z23); PRODUCT(Z2, Z3, Z15, Z24);                            \
	DOUBLE(Z11, Z20); DOUBLE(Z12, Z21); DOUBLE(Z13, Z22); DOUBLE(Z14, Z23);                                     \
	DOUBLE(Z15, Z24); DOUBLE(Z16, Z25); DOUBLE(Z17, Z26);                                                       \
	PRODUCT(Z0, Z0, Z10, Z19); PRODUCT(Z4, Z4, Z18, Z27); PRODUCT(Z1, Z1, Z12, Z21);                            \
	PRODUCT(Z3, Z3, Z16, Z25); PRODUCT(Z2, Z2, Z14, Z23);                                                       \
	REDUCE_COLUMNS; STORE(offset)

// COPY_HALF blends registers, so that its memory accesses do not depend on mask.
#define COPY_HALF(offset, mask) \
	LOAD(offset, SI, Z0, Z1, Z2, Z3, Z4);      \
	LOAD(offset, DI, Z10, Z11, Z12, Z13, Z14); \
	VMOVDQA64 Z0, mask, Z10;                   \
	VMOVDQA64 Z1, mask, Z11;                   \
	VMOVDQA64 Z2, mask, Z12;                   \
	VMOVDQA64 Z3, mask, Z13;                   \
	VMOVDQA64 Z4, mask, Z14;                   \
	STORE(offset)

DATA constants<>+0(SB)/8, $0x7ffffffffffff
DATA constants<>+8(SB)/8, $19
DATA constants<>+16(SB)/8, $0xfffffffffffda
DATA constants<>+24(SB)/8, $0xffffffffffffe
GLOBL constants<>(SB), RODATA|NOPTR, $32

TEXT ·addVectors(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	ADD_HALF(0)
	ADD_HALF(320)
	VZEROUPPER
	RET

TEXT ·subtractVectors(SB), NOSPLIT, $0-24
	MOVQ         result+0(FP), DI
	MOVQ         a+8(FP), SI
	MOVQ         b+16(FP), DX
	LOAD_CONSTANTS
	VPBROADCASTQ constants<>+16(SB), Z5
	VPBROADCASTQ constants<>+24(SB), Z6
	SUBTRACT_HALF(0)
	SUBTRACT_HALF(320)
	VZEROUPPER
	RET

TEXT ·multiplyVectors(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	MULTIPLY_HALF(0)
	MULTIPLY_HALF(320)
	VZEROUPPER
	RET

TEXT ·squareVector(SB), NOSPLIT, $0-16
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	LOAD_CONSTANTS
	SQUARE_HALF(0)
	SQUARE_HALF(320)
	VZEROUPPER
	RET

TEXT ·copyLanes(SB), NOSPLIT, $0-18
	MOVQ     result+0(FP), DI
	MOVQ     source+8(FP), SI
	MOVWLZX  lanes+16(FP), AX
	KMOVW    AX, K1
	KSHIFTRW $8, K1, K2
	COPY_HALF(0, K1)
	COPY_HALF(320, K2)
	VZEROUPPER
	RET
