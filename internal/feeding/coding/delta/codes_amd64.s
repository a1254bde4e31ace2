//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

#define MAX_CODE V8
#define SHIFT V9
#define MASK V10

#define SETUP_CELLS \
	VBROADCASTSS shift+24(FP), SHIFT  \
	CONSTANT(const_maxCode, MAX_CODE) \
	CONSTANT(1, V0)                   \
	VPSLLVD      SHIFT, V0, MASK      \
	VPSUBD       V0, MASK, MASK

// LOAD_BASES leaves their cells in V0, and in V1 ones where they lean down.
#define LOAD_BASES \
	VMOVUPS AT(BASES), V1    \
	VANDPS  MAX_CODE, V1, V0 \
	VPSRLVD SHIFT, V0, V0    \
	VPSRAD  $31, V1, V1

// func regrid(words *uint32, count int, slope, intercept int32)
TEXT ·regrid(SB), NOSPLIT, $0-24
	MOVQ words+0(FP), DI
	MOVQ count+8(FP), COUNT

#define SETUP \
	VBROADCASTSS slope+16(FP), V8     \
	VBROADCASTSS intercept+20(FP), V9 \
	VXORPS       X10, X10, X10        \
	CONSTANT(const_maxCode<<16, V11)  \
	CONSTANT(1<<15, V12)              // half a code
#define BODY \
	VPMULLD AT(DI), V8, V0 \
	VPADDD  V9, V0, V0     \
	VPMAXSD V10, V0, V0    \
	VPMINSD V11, V0, V0    \ // at
	VPADDD  V12, V0, V1    \
	VPSRLD  $16, V1, V1    \ // nearest
	VPSLLD  $16, V1, V2    \
	VPSUBD  V2, V0, V0     \
	VPSRAD  $31, V0, V2    \ // down
	VXORPS  V2, V0, V0     \
	VPSLLD  $3, V0, V0     \ // leanParts
	VPADDD  V12, V0, V0    \
	VPSRLD  $16, V0, V0    \ // lean
	VPSLLD  $8, V0, V0     \
	VPSLLD  $31, V2, V2    \
	VORPS   V1, V0, V0     \
	VORPS   V2, V0, V0     \
	VMOVUPS V0, AT(DI)
#include "loop_amd64.h"
	RETURN

// func sumSteps(bases, values *uint32, count int) (sizes, squares uint32)
TEXT ·sumSteps(SB), NOSPLIT, $0-32
	MOVQ bases+0(FP), BASES
	MOVQ values+8(FP), VALUES
	MOVQ count+16(FP), COUNT

#define SETUP \
	CONSTANT(const_maxCode, MAX_CODE) \
	VXORPS X6, X6, X6                 \
	VXORPS X7, X7, X7
#define BODY \
	VANDPS   AT(BASES), MAX_CODE, V0 \
	VPSUBD   AT(VALUES), V0, V0      \
	VPABSD   V0, V0                  \
	VPADDD   V0, V6, V6              \
	VPMADDWD V0, V0, V0              \
	VPADDD   V0, V7, V7
#define FOLD \
	FOLD_HALVES(VPADDD, Z6, Y6) \
	FOLD_HALVES(VPADDD, Z7, Y7)
#include "loop_amd64.h"

	REDUCE(VPADDD)
	MOVL AX, sizes+24(FP)
	MOVL DX, squares+28(FP)
	RETURN

// func splitCodes(w *words, p *parts, count int, shift uint32)
TEXT ·splitCodes(SB), NOSPLIT, $0-28
	MOVQ w+0(FP), AX
	MOVQ p+8(FP), DX
	MOVQ count+16(FP), COUNT
	LOAD_SLICES

#define SETUP SETUP_CELLS
#define BODY \
	LOAD_BASES             \
	VMOVUPS AT(VALUES), V2 \
	VPSRLVD SHIFT, V2, V2  \
	VPSUBD  V0, V2, V2     \
	VXORPS  V1, V2, V2     \
	VPSUBD  V1, V2, V2     \
	VMOVUPS V2, AT(STEPS)  \
	VMOVUPS MASK, AT(MASKS)
#include "loop_amd64.h"
	RETURN

// func joinCodes(w *words, p *parts, count int, shift uint32)
TEXT ·joinCodes(SB), NOSPLIT, $0-28
	MOVQ w+0(FP), AX
	MOVQ p+8(FP), DX
	MOVQ count+16(FP), COUNT
	LOAD_SLICES

#define SETUP SETUP_CELLS
#define BODY \
	LOAD_BASES                \
	VXORPS  AT(STEPS), V1, V2 \
	VPSUBD  V1, V2, V2        \
	VPADDD  V0, V2, V2        \
	VPSLLVD SHIFT, V2, V2     \
	VMOVUPS V2, AT(VALUES)    \
	VMOVUPS MASK, AT(MASKS)
#include "loop_amd64.h"
	RETURN

// func pickLeans(contexts, bases *uint32, count int)
TEXT ·pickLeans(SB), NOSPLIT, $0-24
	MOVQ contexts+0(FP), CONTEXTS
	MOVQ bases+8(FP), BASES
	MOVQ count+16(FP), COUNT

#define SETUP CONSTANT(15, V8)
#define BODY \
	VMOVUPS AT(BASES), V0 \
	VPSRLD  $8, V0, V0    \
	VANDPS  V8, V0, V0    \
	VMOVUPS V0, AT(CONTEXTS)
#include "loop_amd64.h"
	RETURN

// func widenBytes(words *uint32, packed *byte, count int)
TEXT ·widenBytes(SB), NOSPLIT, $0-24
	MOVQ words+0(FP), DI
	MOVQ packed+8(FP), SI
	MOVQ count+16(FP), COUNT

#define SETUP
#define BODY \
	VPMOVZXBD (SI)(CX*1), V0 \
	VMOVUPS   V0, AT(DI)
#include "loop_amd64.h"
	RETURN

// func narrowBytes(packed *byte, words *uint32, count int)
TEXT ·narrowBytes(SB), NOSPLIT, $0-24
	MOVQ packed+0(FP), DI
	MOVQ words+8(FP), SI
	MOVQ count+16(FP), COUNT

#define SETUP CONSTANT(const_maxCode, MAX_CODE)
#define BODY \
	VANDPS AT(SI), MAX_CODE, V0 \
	STORE_BYTES((DI)(CX*1))
#include "loop_amd64.h"
	RETURN
