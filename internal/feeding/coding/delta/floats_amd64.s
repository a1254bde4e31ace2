//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// The constants of a ruler, in every lane.
#define SHIFT V8
#define MANTISSA_BITS V9
#define SIGN_BIT V10
#define BELOW_SIGN V11
#define ONE V12

#define LOAD_RULER \
	VBROADCASTSS r_shift+0(FP), SHIFT                \
	VBROADCASTSS r_mantissaBits+4(FP), MANTISSA_BITS \
	VBROADCASTSS r_signBit+8(FP), SIGN_BIT           \
	CONSTANT(1, ONE)                                 \
	VPSLLVD      SIGN_BIT, ONE, BELOW_SIGN           \
	VPSUBD       ONE, BELOW_SIGN, BELOW_SIGN

// UNPACK is ruler.unpack of V0. It leaves the magnitudes in V1 and the spacings in V2.
#define UNPACK \
	VANDPS   BELOW_SIGN, V0, V1    \
	VPSRLVD  MANTISSA_BITS, V1, V2 \
	VPSUBUSW ONE, V2, V2

// LOCATE is ruler.locate of V0. It leaves the cells in V1, the spacings in V2 and the open bits in V3. V14 must be zero.
#define LOCATE \
	UNPACK                        \
	VPMINUD SHIFT, V2, V4         \
	VPSUBD  V4, SHIFT, V3         \
	VPSLLVD MANTISSA_BITS, V4, V4 \
	VPSUBD  V4, V1, V1            \
	VPSRLVD V3, V1, V1            \
	VPSRLVD SIGN_BIT, V0, V0      \
	VPSUBD  V0, V14, V0           \
	VXORPS  V0, V1, V1

#define SETUP_LOCATE \
	LOAD_RULER        \
	CONSTANT(15, V13) \
	VXORPS X14, X14, X14

#define STORE_CONTEXTS \
	VPSUBUSW SHIFT, V2, V2 \
	VPMINUD  V13, V2, V2   \
	VMOVUPS  V2, AT(CONTEXTS)

// SET_OPEN is ruler.setOpen, of V3.
#define SET_OPEN \
	VPMINUD MANTISSA_BITS, V3, V4 \
	VPSLLVD V4, ONE, V4           \
	VPSUBD  ONE, V4, V4           \
	VMOVUPS V4, AT(MASKS)         \
	VPSUBD  V3, MANTISSA_BITS, V4 \
	STORE_SIGNS(V4, NEAR_ZERO)

// FIRST is ruler.first of the magnitudes in V1, which it replaces. It leaves the open bits in V3.
// A magnitude's length in bits is the exponent of its float32, less 126. Zero has all bits open.
#define FIRST \
	VCVTDQ2PS V1, V3                \
	VPSRLD    $23, V3, V3           \
	VPSUBUSW  V3, V13, V3           \
	VPSUBD    ONE, V1, V4           \
	VPSRAD    $31, V4, V4           \
	VORPS     V4, V3, V3            \
	VPMINUD   SHIFT, V3, V3         \
	VPSLLVD   V3, V1, V1            \
	VPSUBD    V3, SHIFT, V4         \
	VPSLLVD   MANTISSA_BITS, V4, V4 \
	VPADDD    V4, V1, V1

#define SETUP_FIRST \
	LOAD_RULER         \
	CONSTANT(127, V13) \
	VPADDD MANTISSA_BITS, V13, V13

// func splitWords(r ruler, w *words, p *parts, count int)
TEXT ·splitWords(SB), NOSPLIT, $0-40
	MOVQ w+16(FP), AX
	MOVQ p+24(FP), DX
	MOVQ count+32(FP), COUNT
	LOAD_SLICES

#define SETUP SETUP_LOCATE
#define BODY \
	VMOVUPS AT(BASES), V0  \
	LOCATE                 \
	STORE_CONTEXTS         \
	VMOVAPS V1, V5         \
	VMOVUPS AT(VALUES), V0 \
	LOCATE                 \
	SET_OPEN               \
	VPSUBD  V5, V1, V1     \
	VMOVUPS V1, AT(STEPS)
#include "loop_amd64.h"
	RETURN

// func locateBases(r ruler, w *words, p *parts, count int)
TEXT ·locateBases(SB), NOSPLIT, $0-40
	MOVQ w+16(FP), AX
	MOVQ p+24(FP), DX
	MOVQ count+32(FP), COUNT
	LOAD_SLICES

#define SETUP SETUP_LOCATE
#define BODY \
	VMOVUPS AT(BASES), V0 \
	LOCATE                \
	STORE_CONTEXTS        \
	VMOVUPS V1, AT(VALUES)
#include "loop_amd64.h"
	RETURN

// func joinWords(r ruler, w *words, p *parts, count int)
TEXT ·joinWords(SB), NOSPLIT, $0-40
	MOVQ w+16(FP), AX
	MOVQ p+24(FP), DX
	MOVQ count+32(FP), COUNT
	LOAD_SLICES

#define SETUP \
	SETUP_FIRST \
	VPADDD ONE, BELOW_SIGN, V14
#define BODY \
	VMOVUPS AT(VALUES), V1    \
	VPADDD  AT(STEPS), V1, V1 \
	VPSRAD  $31, V1, V0       \
	VXORPS  V0, V1, V1        \
	VANDPS  V14, V0, V0       \
	FIRST                     \
	VORPS   V1, V0, V0        \
	VMOVUPS V0, AT(VALUES)    \
	SET_OPEN
#include "loop_amd64.h"
	RETURN

// func lowestSetBit(r ruler, words *uint32, count int) (least uint32)
//
// The place of a lone bit is the exponent of its float32, less 127. The implicit bit is set
// in all but zeros, so both zeros give the finest grid. The positive one is then left out.
TEXT ·lowestSetBit(SB), NOSPLIT, $0-36
	MOVQ words+16(FP), SI
	MOVQ count+24(FP), COUNT

#define SETUP \
	LOAD_RULER                       \
	VPSLLVD MANTISSA_BITS, ONE, V13  \
	VXORPS  X14, X14, X14            \
	CONSTANT(-1, V6)
#define BODY \
	VMOVUPS   AT(SI), V0  \
	UNPACK                \
	VPMINUD   V13, V1, V3 \
	VORPS     V3, V1, V1  \
	VPSUBD    V1, V14, V3 \
	VANDPS    V3, V1, V1  \
	VCVTDQ2PS V1, V1      \
	VPSRLD    $23, V1, V1 \
	VPADDD    V2, V1, V1  \
	VPMINUD   ONE, V0, V0 \
	VPSUBD    ONE, V0, V0 \
	VORPS     V0, V1, V1  \
	VPMINUD   V1, V6, V6
#define FOLD FOLD_HALVES(VPMINUD, Z6, Y6)
#include "loop_amd64.h"

	REDUCE(VPMINUD)
	XORL         DX, DX
	SUBL         $127, AX
	CMOVLCS      DX, AX
	MOVL         AX, least+32(FP)
	RETURN

// func sumSpacings(r ruler, words *uint32, count int) (coarser, finer uint32)
TEXT ·sumSpacings(SB), NOSPLIT, $0-40
	MOVQ words+16(FP), SI
	MOVQ count+24(FP), COUNT

#define SETUP \
	LOAD_RULER        \
	VXORPS X6, X6, X6 \
	VXORPS X7, X7, X7
#define BODY \
	VMOVUPS  AT(SI), V0    \
	UNPACK                 \
	VPSUBUSW V2, SHIFT, V3 \
	VPSUBD   ONE, V1, V1   \
	VPSRAD   $31, V1, V1   \
	VANDNPS  V3, V1, V3    \
	VPADDD   V3, V6, V6    \
	VPSUBUSW SHIFT, V2, V3 \
	VPADDD   V3, V7, V7
#define FOLD \
	FOLD_HALVES(VPADDD, Z6, Y6) \
	FOLD_HALVES(VPADDD, Z7, Y7)
#include "loop_amd64.h"

	REDUCE(VPADDD)
	MOVL AX, coarser+32(FP)
	MOVL DX, finer+36(FP)
	RETURN

// func contractWords(r ruler, words *uint32, count int)
TEXT ·contractWords(SB), NOSPLIT, $0-32
	MOVQ words+16(FP), SI
	MOVQ count+24(FP), COUNT

#define SETUP LOAD_RULER
#define BODY \
	VMOVUPS AT(SI), V0            \
	UNPACK                        \
	VPMINUD SHIFT, V2, V2         \ // finer
	VPSLLVD MANTISSA_BITS, V2, V3 \
	VPSUBD  V3, V1, V1            \
	VPADDD  V1, V1, V1            \
	VPSUBD  V2, SHIFT, V2         \
	VPSRLVD V2, V1, V1            \ // halves
	VPADDD  ONE, V1, V1           \
	VPSRLD  $1, V1, V1            \ // nearest
	VPSRLVD SIGN_BIT, V0, V0      \
	VPMINUD V1, V0, V0            \ // negative
	VPSUBD  V0, V1, V1            \
	VPSLLVD SIGN_BIT, V0, V0      \
	VORPS   V0, V1, V1            \
	VMOVUPS V1, AT(SI)
#include "loop_amd64.h"
	RETURN

// func expandWords(r ruler, words *uint32, count int)
TEXT ·expandWords(SB), NOSPLIT, $0-32
	MOVQ words+16(FP), SI
	MOVQ count+24(FP), COUNT

#define SETUP SETUP_FIRST
#define BODY \
	VMOVUPS AT(SI), V1         \
	VPSRLVD SIGN_BIT, V1, V0   \
	VANDPS  ONE, V0, V0        \ // negative
	VPADDD  V0, V1, V1         \
	VANDPS  BELOW_SIGN, V1, V1 \
	FIRST                      \
	VANDPS  BELOW_SIGN, V1, V1 \
	VPSLLVD SIGN_BIT, V0, V0   \
	VORPS   V0, V1, V1         \
	VMOVUPS V1, AT(SI)
#include "loop_amd64.h"
	RETURN

// func widenHalves(words *uint32, packed *byte, count int)
TEXT ·widenHalves(SB), NOSPLIT, $0-24
	MOVQ words+0(FP), DI
	MOVQ packed+8(FP), SI
	MOVQ count+16(FP), COUNT

#define SETUP
#define BODY \
	VPMOVZXWD (SI)(CX*2), V0 \
	VMOVUPS   V0, AT(DI)
#include "loop_amd64.h"
	RETURN

// func narrowHalves(packed *byte, words *uint32, count int)
TEXT ·narrowHalves(SB), NOSPLIT, $0-24
	MOVQ packed+0(FP), DI
	MOVQ words+8(FP), SI
	MOVQ count+16(FP), COUNT

#define SETUP CONSTANT(0xffff, V8)
#define BODY \
	VANDPS AT(SI), V8, V0 \
	STORE_HALVES((DI)(CX*2))
#include "loop_amd64.h"
	RETURN

// func surveyWords(r ruler, base, value *byte, count int, ones, fields uint32) (differing, exponents uint32)
TEXT ·surveyWords(SB), NOSPLIT, $0-56
	MOVQ base+16(FP), BASES
	MOVQ value+24(FP), VALUES
	MOVQ count+32(FP), COUNT

#define SETUP \
	LOAD_RULER                               \
	VBROADCASTSS ones+40(FP), ONE            \
	VBROADCASTSS fields+44(FP), V13          \
	VPSLLVD      SIGN_BIT, ONE, BELOW_SIGN   \
	VPSUBD       ONE, BELOW_SIGN, BELOW_SIGN \
	VXORPS       X6, X6, X6                  \
	VXORPS       X7, X7, X7
#define BODY \
	VMOVUPS AT(VALUES), V0        \
	VXORPS  AT(BASES), V0, V1     \
	VANDPS  BELOW_SIGN, V1, V2    \
	VPADDD  BELOW_SIGN, V2, V2    \ // any change carries into the sign
	VORPS   V1, V2, V2            \
	VPSRLVD SIGN_BIT, V2, V2      \
	VANDPS  ONE, V2, V2           \
	VPADDD  V2, V6, V6            \
	VPSRLVD MANTISSA_BITS, V0, V0 \
	VANDPS  V13, V0, V0           \
	VPADDD  V0, V7, V7
#define FOLD \
	FOLD_HALVES(VPADDD, Z6, Y6) \
	FOLD_HALVES(VPADDD, Z7, Y7)
#include "loop_amd64.h"

	REDUCE(VPADDD)
	MOVL AX, differing+48(FP)
	MOVL DX, exponents+52(FP)
	RETURN

// func markMidpoints(r ruler, marked *uint64, bases *uint32, count int)
//
// The bits below the grid move to the top of the lane. In a midpoint, the lowest of them that is set is then the top one.
TEXT ·markMidpoints(SB), NOSPLIT, $0-40
	MOVQ marked+16(FP), R8
	MOVQ bases+24(FP), BASES
	MOVQ count+32(FP), COUNT

#define SETUP \
	LOAD_RULER \
	CONSTANT(32, V13)
#define BODY \
	VMOVUPS  AT(BASES), V0         \
	UNPACK                         \
	VPSLLVD  MANTISSA_BITS, V2, V3 \
	VPSUBD   V3, V1, V1            \
	VPSUBUSW V2, SHIFT, V2         \
	VPSUBD   V2, V13, V2           \
	VPSLLVD  V2, V1, V1            \
	VPSUBD   ONE, V1, V2           \
	VANDNPS  V1, V2, V1            \
	STORE_SIGNS(V1, R8)
#include "loop_amd64.h"
	RETURN
