//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// func markStill(still *uint64, bases, values *uint32, count int, mask uint32)
TEXT ·markStill(SB), NOSPLIT, $0-36
	MOVQ still+0(FP), R8
	MOVQ bases+8(FP), BASES
	MOVQ values+16(FP), VALUES
	MOVQ count+24(FP), COUNT

#define SETUP \
	VBROADCASTSS mask+32(FP), V8 \
	CONSTANT(1, V9)
#define BODY \
	VANDPS  AT(BASES), V8, V0  \
	VXORPS  AT(VALUES), V0, V0 \
	VPMINUD V9, V0, V0         \
	VPSUBD  V9, V0, V0         \
	STORE_SIGNS(V0, R8)
#include "loop_amd64.h"
	RETURN

// MASK_BITS sets V0 to the number of bits in each mask, given 1 in V8 and 127 in V7.
// A mask plus one is a power of two, so that is the exponent of its float32, less 127.
#define MASK_BITS \
	VPADDD    AT(MASKS), V8, V0 \
	VCVTDQ2PS V0, V0            \
	VPSRLD    $23, V0, V0       \
	VPSUBD    V7, V0, V0

// func countMaskBits(masks *uint32, count int) (sum uint32)
TEXT ·countMaskBits(SB), NOSPLIT, $0-20
	MOVQ masks+0(FP), MASKS
	MOVQ count+8(FP), COUNT

#define SETUP \
	CONSTANT(1, V8)   \
	CONSTANT(127, V7) \
	VXORPS X6, X6, X6
#define BODY \
	MASK_BITS \
	VPADDD V0, V6, V6
#define FOLD FOLD_HALVES(VPADDD, Z6, Y6)
#include "loop_amd64.h"

	REDUCE(VPADDD)
	MOVL AX, sum+16(FP)
	RETURN

// func priceStill(w *words, p *parts, count int, mask uint32, prices *stillPrices) (sum uint32)
TEXT ·priceStill(SB), NOSPLIT, $0-44
	MOVQ w+0(FP), AX
	MOVQ p+8(FP), DX
	MOVQ count+16(FP), COUNT
	MOVQ prices+32(FP), R12
	LOAD_SLICES

#define SETUP \
	CONSTANT(1, V8)                       \
	CONSTANT(127, V7)                     \
	CONSTANT(const_lastStillContext, V10) \
	VBROADCASTSS mask+24(FP), V9          \
	VXORPS       X6, X6, X6
#define BODY \
	MASK_BITS                     \
	VPSLLD  $5, V0, V0            \ // partsInBit
	VPMINUD AT(CONTEXTS), V10, V1 \
	VPERMD  (R12), V1, V1         \
	VPADDD  V1, V0, V0            \
	VANDPS  AT(BASES), V9, V1     \
	VXORPS  AT(VALUES), V1, V1    \
	VPMINUD V8, V1, V1            \
	VPSUBD  V8, V1, V1            \ // ones where the weight stood still
	VANDPS  V1, V0, V0            \
	VPADDD  V0, V6, V6
#define FOLD FOLD_HALVES(VPADDD, Z6, Y6)
#include "loop_amd64.h"

	REDUCE(VPADDD)
	MOVL AX, sum+40(FP)
	RETURN

// func sumPrices(sum *price, list *priceList, contexts *uint32, steps *int32, count int)
//
// The frame holds the offset in the list of each of at most pricedRun steps. A price is one vector of AVX2.
TEXT ·sumPrices(SB), NOSPLIT, $256-40
	MOVQ list+8(FP), SI
	MOVQ contexts+16(FP), CONTEXTS
	MOVQ steps+24(FP), STEPS
	MOVQ count+32(FP), COUNT
	MOVQ SP, DI

#define SETUP \
	CONSTANT(const_stepsPriced/2-1, V8) \
	CONSTANT(const_stepsPriced-1, V9)
#define BODY \
	VPADDD  AT(STEPS), V8, V0 \
	VPMINUD V9, V0, V0        \
	VMOVUPS AT(CONTEXTS), V1  \
	VPSLLD  $6, V1, V1        \
	VPADDD  V1, V0, V0        \
	VPSLLD  $5, V0, V0        \
	VMOVUPS V0, AT(DI)
#include "loop_amd64.h"

	VPXOR X0, X0, X0
	VPXOR X1, X1, X1
	BTRQ  $0, COUNT
	JCC   pair
	MOVL    (DI)(COUNT*4), AX
	VMOVDQU (SI)(AX*1), Y0

pair:
	MOVL   -4(DI)(COUNT*4), AX
	MOVL   -8(DI)(COUNT*4), DX
	VPADDW (SI)(AX*1), Y0, Y0
	VPADDW (SI)(DX*1), Y1, Y1
	SUBQ   $2, COUNT
	JNZ    pair

	MOVQ    sum+0(FP), AX
	VPADDW  Y1, Y0, Y0
	VMOVDQU Y0, (AX)
	RETURN
