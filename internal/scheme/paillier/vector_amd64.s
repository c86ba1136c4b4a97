//go:build !purego

//	Z0-Z9  accumulator     Z12  negatedInverse
//	Z10    digit of y      Z13  zero
//	Z11    digit of q      Z14  carry of the lowest digit

#include "textflag.h"

// ACCUMULATE adds the low or high halves of digit times the integer at pointer.
#define ACCUMULATE(operation, pointer, digit) \
	operation 0(pointer), digit, Z0;   \
	operation 64(pointer), digit, Z1;  \
	operation 128(pointer), digit, Z2; \
	operation 192(pointer), digit, Z3; \
	operation 256(pointer), digit, Z4; \
	operation 320(pointer), digit, Z5; \
	operation 384(pointer), digit, Z6; \
	operation 448(pointer), digit, Z7; \
	operation 512(pointer), digit, Z8; \
	operation 576(pointer), digit, Z9

// COPY_DIGITS copies an operand to an aligned address in the frame, so that no
// load in the loop crosses a cache line.
#define COPY_BLOCK(offset, source, target) \
	VMOVDQU64 offset(source), Z0; \
	VMOVDQA64 Z0, offset(target)

#define COPY_DIGITS(source, target) \
	COPY_BLOCK(0, source, target); COPY_BLOCK(64, source, target); COPY_BLOCK(128, source, target);    \
	COPY_BLOCK(192, source, target); COPY_BLOCK(256, source, target); COPY_BLOCK(320, source, target); \
	COPY_BLOCK(384, source, target); COPY_BLOCK(448, source, target); COPY_BLOCK(512, source, target); \
	COPY_BLOCK(576, source, target)

TEXT ·multiplyDigits(SB), 0, $1344-32
	MOVQ x+0(FP), DI
	MOVQ y+8(FP), SI
	MOVQ modulus+16(FP), DX
	LEAQ 63(SP), R8
	ANDQ $-64, R8
	LEAQ 640(R8), R9
	COPY_DIGITS(DI, R8)
	COPY_DIGITS(DX, R9)

	MOVQ         negatedInverse+24(FP), AX
	VPBROADCASTQ AX, Z12
	MOVL         $1, AX
	KMOVW        AX, K1
	VPXORQ       Z13, Z13, Z13
	VMOVDQA64    Z13, Z0
	VMOVDQA64    Z13, Z1
	VMOVDQA64    Z13, Z2
	VMOVDQA64    Z13, Z3
	VMOVDQA64    Z13, Z4
	VMOVDQA64    Z13, Z5
	VMOVDQA64    Z13, Z6
	VMOVDQA64    Z13, Z7
	VMOVDQA64    Z13, Z8
	VMOVDQA64    Z13, Z9
	XORQ         CX, CX

loop:
	VPBROADCASTQ (SI)(CX*8), Z10
	ACCUMULATE(VPMADD52LUQ, R8, Z10)
	VPXORQ       Z11, Z11, Z11
	VPMADD52LUQ  Z12, Z0, Z11
	VPBROADCASTQ X11, Z11
	ACCUMULATE(VPMADD52LUQ, R9, Z11)

	// The lowest digit is now a multiple of 2^52. Divide by 2^52.
	VPSRLQ.Z $52, Z0, K1, Z14
	VALIGNQ  $1, Z0, Z1, Z0
	VALIGNQ  $1, Z1, Z2, Z1
	VALIGNQ  $1, Z2, Z3, Z2
	VALIGNQ  $1, Z3, Z4, Z3
	VALIGNQ  $1, Z4, Z5, Z4
	VALIGNQ  $1, Z5, Z6, Z5
	VALIGNQ  $1, Z6, Z7, Z6
	VALIGNQ  $1, Z7, Z8, Z7
	VALIGNQ  $1, Z8, Z9, Z8
	VALIGNQ  $1, Z9, Z13, Z9
	VPADDQ   Z14, Z0, Z0

	ACCUMULATE(VPMADD52HUQ, R8, Z10)
	ACCUMULATE(VPMADD52HUQ, R9, Z11)
	INCQ CX
	CMPQ CX, $79
	JNE  loop

	VMOVDQU64 Z0, 0(DI)
	VMOVDQU64 Z1, 64(DI)
	VMOVDQU64 Z2, 128(DI)
	VMOVDQU64 Z3, 192(DI)
	VMOVDQU64 Z4, 256(DI)
	VMOVDQU64 Z5, 320(DI)
	VMOVDQU64 Z6, 384(DI)
	VMOVDQU64 Z7, 448(DI)
	VMOVDQU64 Z8, 512(DI)
	VMOVDQU64 Z9, 576(DI)
	VZEROUPPER
	RET
