//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// CX is a position that counts down.
#define AT(slice) -32(slice)(CX*4)

// LOW_BITS sets so many low bits of every lane.
#define LOW_BITS(count, lanes) \
	VPCMPEQD lanes, lanes, lanes \
	VPSRLD   $(32-count), lanes, lanes

#define REPEAT \
	SUBQ $8, CX \
	JNZ  eight  \
	VZEROUPPER

#define SHIFT Y9
#define MASK Y10

#define LOAD_ARGUMENTS \
	MOVQ         w+0(FP), AX          \
	MOVQ         words_bases(AX), SI  \
	MOVQ         words_values(AX), DI \
	MOVQ         p+8(FP), AX          \
	MOVQ         parts_steps(AX), R8  \
	MOVQ         parts_masks(AX), R9  \
	MOVQ         count+16(FP), CX     \
	VBROADCASTSS shift+24(FP), SHIFT  \
	LOW_BITS(8, Y8)                   \
	LOW_BITS(1, Y0)                   \
	VPSLLVD      SHIFT, Y0, MASK      \
	VPSUBD       Y0, MASK, MASK

// LOAD_BASES leaves their cells in Y0, and in Y1 ones where they lean down.
#define LOAD_BASES \
	VMOVDQU AT(SI), Y1    \
	VPAND   Y8, Y1, Y0    \
	VPSRLVD SHIFT, Y0, Y0 \
	VPSRAD  $31, Y1, Y1

// func regrid(words *uint32, count int, slope, intercept int32)
TEXT ·regrid(SB), NOSPLIT, $0-24
	MOVQ         words+0(FP), DI
	MOVQ         count+8(FP), CX
	VBROADCASTSS slope+16(FP), Y8
	VBROADCASTSS intercept+20(FP), Y9
	VPXOR        Y10, Y10, Y10
	LOW_BITS(8, Y11)
	VPSLLD       $16, Y11, Y11 // the last code
	LOW_BITS(1, Y12)
	VPSLLD       $15, Y12, Y12 // half a code

eight:
	VPMULLD AT(DI), Y8, Y0
	VPADDD  Y9, Y0, Y0
	VPMAXSD Y10, Y0, Y0
	VPMINSD Y11, Y0, Y0  // at
	VPADDD  Y12, Y0, Y1
	VPSRLD  $16, Y1, Y1  // nearest
	VPSLLD  $16, Y1, Y2
	VPSUBD  Y2, Y0, Y0
	VPSRAD  $31, Y0, Y2  // down
	VPXOR   Y2, Y0, Y0
	VPSLLD  $3, Y0, Y0   // leanParts
	VPADDD  Y12, Y0, Y0
	VPSRLD  $16, Y0, Y0  // lean
	VPSLLD  $8, Y0, Y0
	VPSLLD  $31, Y2, Y2
	VPOR    Y1, Y0, Y0
	VPOR    Y2, Y0, Y0
	VMOVDQU Y0, AT(DI)
	REPEAT
	RET

// func sumSteps(bases, values *uint32, count int) (sizes, squares uint32)
TEXT ·sumSteps(SB), NOSPLIT, $0-32
	MOVQ  bases+0(FP), SI
	MOVQ  values+8(FP), DI
	MOVQ  count+16(FP), CX
	LOW_BITS(8, Y8)
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2

eight:
	VPAND    AT(SI), Y8, Y0
	VPSUBD   AT(DI), Y0, Y0
	VPABSD   Y0, Y0
	VPADDD   Y0, Y1, Y1
	VPMADDWD Y0, Y0, Y0
	VPADDD   Y0, Y2, Y2
	SUBQ     $8, CX
	JNZ      eight

	VPHADDD      Y2, Y1, Y0
	VEXTRACTI128 $1, Y0, X1
	VPADDD       X1, X0, X0
	VPHADDD      X0, X0, X0
	VMOVSS       X0, sizes+24(FP)
	VPEXTRD      $1, X0, AX
	MOVL         AX, squares+28(FP)
	VZEROUPPER
	RET

// func splitCodes(w *words, p *parts, count int, shift uint32)
TEXT ·splitCodes(SB), NOSPLIT, $0-28
	LOAD_ARGUMENTS

eight:
	LOAD_BASES
	VMOVDQU AT(DI), Y2
	VPSRLVD SHIFT, Y2, Y2
	VPSUBD  Y0, Y2, Y2
	VPXOR   Y1, Y2, Y2
	VPSUBD  Y1, Y2, Y2
	VMOVDQU Y2, AT(R8)
	VMOVDQU MASK, AT(R9)
	REPEAT
	RET

// func joinCodes(w *words, p *parts, count int, shift uint32)
TEXT ·joinCodes(SB), NOSPLIT, $0-28
	LOAD_ARGUMENTS

eight:
	LOAD_BASES
	VPXOR   AT(R8), Y1, Y2
	VPSUBD  Y1, Y2, Y2
	VPADDD  Y0, Y2, Y2
	VPSLLVD SHIFT, Y2, Y2
	VMOVDQU Y2, AT(DI)
	VMOVDQU MASK, AT(R9)
	REPEAT
	RET

// func pickLeans(contexts, bases *uint32, count int)
TEXT ·pickLeans(SB), NOSPLIT, $0-24
	MOVQ contexts+0(FP), DI
	MOVQ bases+8(FP), SI
	MOVQ count+16(FP), CX
	LOW_BITS(4, Y8)

eight:
	VMOVDQU AT(SI), Y0
	VPSRLD  $8, Y0, Y0
	VPAND   Y8, Y0, Y0
	VMOVDQU Y0, AT(DI)
	REPEAT
	RET

// func widenBytes(words *uint32, packed *byte, count int)
TEXT ·widenBytes(SB), NOSPLIT, $0-24
	MOVQ words+0(FP), DI
	MOVQ packed+8(FP), SI
	MOVQ count+16(FP), CX

eight:
	VPMOVZXBD -8(SI)(CX*1), Y0
	VMOVDQU   Y0, AT(DI)
	REPEAT
	RET

// func narrowBytes(packed *byte, words *uint32, count int)
TEXT ·narrowBytes(SB), NOSPLIT, $0-24
	MOVQ packed+0(FP), DI
	MOVQ words+8(FP), SI
	MOVQ count+16(FP), CX
	LOW_BITS(8, Y8)

eight:
	VPAND        AT(SI), Y8, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSDW    X1, X0, X0
	VPACKUSWB    X0, X0, X0
	VMOVQ        X0, -8(DI)(CX*1)
	REPEAT
	RET
