//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

#define FORMAT R8

// LOAD_FLOATS loads V0 from a packed row of any FORMAT.
#define LOAD_FLOATS(packed) \
	CMPB      FORMAT, $const_formatFP16 \
	JEQ       LABEL_1                   \
	CMPB      FORMAT, $const_formatBF16 \
	JEQ       LABEL_2                   \
	VMOVUPS   AT(packed), V0            \
	JMP       LABEL_3                   \
LABEL_2:                                \
	VPMOVZXWD (packed)(CX*2), V0        \
	VPSLLD    $16, V0, V0               \
	JMP       LABEL_3                   \
LABEL_1:                                \
	VCVTPH2PS (packed)(CX*2), V0        \
LABEL_3:

// STORE_FLOATS is its inverse, for weights that the format holds exactly.
#define STORE_FLOATS(packed) \
	CMPB      FORMAT, $const_formatFP16 \
	JEQ       LABEL_1                   \
	CMPB      FORMAT, $const_formatBF16 \
	JEQ       LABEL_2                   \
	VMOVUPS   V0, AT(packed)            \
	JMP       LABEL_3                   \
LABEL_2:                                \
	VPSRLD    $16, V0, V0               \
	STORE_HALVES((packed)(CX*2))        \
	JMP       LABEL_3                   \
LABEL_1:                                \
	VCVTPS2PH $0, V0, (packed)(CX*2)    \
LABEL_3:

#define SHIFT V8
#define MASK V9

#define LOAD_ARGUMENTS \
	MOVQ w+0(FP), AX         \
	MOVQ p+8(FP), DX         \
	MOVQ count+16(FP), COUNT \
	LOAD_SLICES

#define SETUP_CELLS \
	VBROADCASTSS shift+24(FP), SHIFT \
	CONSTANT(1, V0)                  \
	VPSLLVD      SHIFT, V0, MASK     \
	VPSUBD       V0, MASK, MASK      \
	VXORPS       X10, X10, X10

// func readFixed(words *uint32, packed *byte, count int, format row.Format) (union, inexact, nonzero uint32)
//
// A fraction, a huge number, a NaN and a negative zero all differ from the integer made of them.
TEXT ·readFixed(SB), NOSPLIT, $0-44
	MOVQ    words+0(FP), DI
	MOVQ    packed+8(FP), SI
	MOVQ    count+16(FP), COUNT
	MOVBLZX format+24(FP), FORMAT

#define SETUP \
	CONSTANT((127+const_point)<<23, V8) \
	CONSTANT(1, V9)                     \
	VXORPS X5, X5, X5                   \
	VXORPS X6, X6, X6                   \
	VXORPS X7, X7, X7
#define BODY \
	LOAD_FLOATS(SI)       \
	VMULPS     V8, V0, V0 \
	VCVTTPS2DQ V0, V1     \
	VMOVUPS    V1, AT(DI) \
	VCVTDQ2PS  V1, V2     \
	VXORPS     V0, V2, V2 \
	VORPS      V2, V7, V7 \
	VPABSD     V1, V1     \
	VORPS      V1, V6, V6 \
	VPMINUD    V9, V1, V1 \
	VPADDD     V1, V5, V5
#define FOLD \
	FOLD_HALVES(VPADDD, Z5, Y5) \
	FOLD_HALVES(VPOR, Z6, Y6) \
	FOLD_HALVES(VPOR, Z7, Y7)
#include "loop_amd64.h"

	REDUCE(VPOR)
	MOVL AX, union+32(FP)
	MOVL DX, inexact+36(FP)
	VMOVDQA Y5, Y6
	REDUCE(VPADDD)
	MOVL AX, nonzero+40(FP)
	RETURN

// func writeMultiples(packed *byte, words *uint32, steps *int32, count int, format row.Format, shift uint32, unit float32) (union uint32)
//
// Each weight is (word>>shift + step) * unit.
TEXT ·writeMultiples(SB), NOSPLIT, $0-52
	MOVQ    packed+0(FP), DI
	MOVQ    words+8(FP), SI
	MOVQ    steps+16(FP), STEPS
	MOVQ    count+24(FP), COUNT
	MOVBLZX format+32(FP), FORMAT

#define SETUP \
	VBROADCASTSS shift+36(FP), SHIFT \
	VBROADCASTSS unit+40(FP), V9     \
	VXORPS       X6, X6, X6
#define BODY \
	VMOVUPS   AT(SI), V0        \
	VPSRAVD   SHIFT, V0, V0     \
	VPADDD    AT(STEPS), V0, V0 \
	VPABSD    V0, V1            \
	VORPS     V1, V6, V6        \
	VCVTDQ2PS V0, V0            \
	VMULPS    V9, V0, V0        \
	STORE_FLOATS(DI)
#define FOLD FOLD_HALVES(VPOR, Z6, Y6)
#include "loop_amd64.h"

	REDUCE(VPOR)
	MOVL AX, union+48(FP)
	RETURN

// func scaleDown(words *uint32, count int, shift uint32)
TEXT ·scaleDown(SB), NOSPLIT, $0-20
	MOVQ words+0(FP), SI
	MOVQ count+8(FP), COUNT

#define SCALE_DOWN(words, lanes) \
	VMOVUPS AT(words), lanes    \
	VPSRAVD SHIFT, lanes, lanes \
	VMOVUPS lanes, AT(words)
#define SETUP \
	VBROADCASTSS shift+16(FP), SHIFT
#define BODY SCALE_DOWN(SI, V0)
#include "loop_amd64.h"
	RETURN

// func scaleDownBoth(w *words, count int, shift uint32) (sizes, squares float32)
TEXT ·scaleDownBoth(SB), NOSPLIT, $0-32
	MOVQ w+0(FP), AX
	MOVQ words_bases(AX), BASES
	MOVQ words_values(AX), VALUES
	MOVQ count+8(FP), COUNT

#define SETUP \
	VBROADCASTSS shift+16(FP), SHIFT \
	VXORPS       X6, X6, X6          \
	VXORPS       X7, X7, X7
#define BODY \
	SCALE_DOWN(BASES, V0)  \
	SCALE_DOWN(VALUES, V1) \
	VPSUBD    V0, V1, V0   \
	VPABSD    V0, V0       \
	VCVTDQ2PS V0, V0       \
	VADDPS    V0, V6, V6   \
	VMULPS    V0, V0, V0   \
	VADDPS    V0, V7, V7
#define FOLD \
	FOLD_HALVES(VADDPS, Z6, Y6) \
	FOLD_HALVES(VADDPS, Z7, Y7)
#include "loop_amd64.h"

	REDUCE(VADDPS)
	MOVL AX, sizes+24(FP)
	MOVL DX, squares+28(FP)
	RETURN

// func splitMultiples(w *words, p *parts, count int, shift uint32)
TEXT ·splitMultiples(SB), NOSPLIT, $0-28
	LOAD_ARGUMENTS
	MOVQ parts_offsets(DX), R12

#define SETUP SETUP_CELLS
#define BODY \
	VMOVUPS AT(BASES), V0   \
	VMOVUPS AT(VALUES), V1  \
	VPSRAD  $31, V1, V2     \
	VXORPS  V1, V2, V2      \
	VMOVUPS V2, AT(R12)     \
	VPSRAVD SHIFT, V0, V0   \
	VPSRAVD SHIFT, V1, V1   \
	VPSUBD  V0, V1, V1      \
	VMOVUPS V1, AT(STEPS)   \
	VMOVUPS MASK, AT(MASKS) \
	VMOVUPS V10, AT(CONTEXTS)
#include "loop_amd64.h"
	RETURN

// func openOffsets(w *words, p *parts, count int, shift uint32)
TEXT ·openOffsets(SB), NOSPLIT, $0-28
	LOAD_ARGUMENTS

#define SETUP SETUP_CELLS
#define BODY \
	VMOVUPS MASK, AT(MASKS) \
	VMOVUPS V10, AT(VALUES)
#include "loop_amd64.h"
	RETURN

// func joinMultiples(w *words, p *parts, count int, shift uint32)
//
// A cell far beyond the evenly spaced part is capped, or else its number of steps could overflow and seem small.
TEXT ·joinMultiples(SB), NOSPLIT, $0-28
	LOAD_ARGUMENTS

#define SETUP \
	SETUP_CELLS             \
	CONSTANT(1<<30, V11)    \
	VPSRAVD SHIFT, V11, V11 \
	VPSUBD  V11, V10, V10
#define BODY \
	VMOVUPS AT(BASES), V0      \
	VPSRAVD SHIFT, V0, V0      \
	VPADDD  AT(STEPS), V0, V0  \ // the cell
	VPMINSD V11, V0, V0        \
	VPMAXSD V10, V0, V0        \
	VPSRAD  $31, V0, V1        \
	VXORPS  AT(VALUES), V1, V1 \ // a negative cell counts its offset downwards
	VANDPS  MASK, V1, V1       \
	VPSLLVD SHIFT, V0, V0      \
	VORPS   V1, V0, V0         \
	VMOVUPS V0, AT(VALUES)
#include "loop_amd64.h"
	RETURN
