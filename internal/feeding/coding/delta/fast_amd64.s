//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// The constants of a ruler, in every lane.
#define SHIFT Y8
#define MANTISSA_BITS Y9
#define SIGN Y10
#define ONE Y11
#define LAST_CONTEXT Y12

// The slices of words and parts, and a position in them that counts down.
#define BASES SI
#define VALUES DI
#define CONTEXTS R8
#define STEPS R9
#define MASKS R10
#define NEAR_ZERO R11
#define AT(slice) -32(slice)(CX*4)

#define LOAD_ARGUMENTS \
	VBROADCASTSS r_shift+0(FP), SHIFT                \
	VBROADCASTSS r_mantissaBits+4(FP), MANTISSA_BITS \
	VBROADCASTSS r_signBit+8(FP), SIGN               \
	VPCMPEQD     ONE, ONE, ONE                       \
	VPSRLD       $28, ONE, LAST_CONTEXT              \
	VPSRLD       $31, ONE, ONE                       \
	VPSLLVD      SIGN, ONE, SIGN                     \
	MOVQ         w+16(FP), AX                        \
	MOVQ         words_bases(AX), BASES              \
	MOVQ         words_values(AX), VALUES            \
	MOVQ         p+24(FP), AX                        \
	MOVQ         parts_contexts(AX), CONTEXTS        \
	MOVQ         parts_steps(AX), STEPS              \
	MOVQ         parts_masks(AX), MASKS              \
	MOVQ         parts_nearZero(AX), NEAR_ZERO       \
	MOVQ         count+32(FP), CX

// LOCATE is ruler.locate. It leaves the open bits in Y2, and what
// STORE_CONTEXTS needs in Y3 (spacing) and Y4 (finer).
#define LOCATE(words, cell) \
	VPAND    AT(words), SIGN, Y5    \
	VPANDN   AT(words), SIGN, cell  \
	VPCMPEQD SIGN, Y5, Y5           \
	VPSRLVD  MANTISSA_BITS, cell, Y3 \
	VPSUBUSW ONE, Y3, Y3            \
	VPMINUD  SHIFT, Y3, Y4          \
	VPSUBD   Y4, SHIFT, Y2          \
	VPSLLVD  MANTISSA_BITS, Y4, Y6  \
	VPSUBD   Y6, cell, cell         \
	VPSRLVD  Y2, cell, cell         \
	VPXOR    Y5, cell, cell

#define STORE_CONTEXTS \
	VPSUBD  Y4, Y3, Y3           \
	VPMINUD LAST_CONTEXT, Y3, Y3 \
	VMOVDQU Y3, AT(CONTEXTS)

// SET_OPEN is ruler.setOpen, of Y2.
#define SET_OPEN \
	VPMINUD   MANTISSA_BITS, Y2, Y3 \
	VPSLLVD   Y3, ONE, Y3           \
	VPSUBD    ONE, Y3, Y3           \
	VMOVDQU   Y3, AT(MASKS)         \
	VPCMPGTD  MANTISSA_BITS, Y2, Y3 \
	VMOVMSKPS Y3, AX                \
	MOVQ      CX, DX                \
	SHRQ      $3, DX                \
	MOVB      AX, -1(NEAR_ZERO)(DX*1)

// func splitWords(r ruler, w *words, p *parts, count int)
TEXT ·splitWords(SB), NOSPLIT, $0-40
	LOAD_ARGUMENTS

eight:
	LOCATE(BASES, Y0)
	STORE_CONTEXTS
	LOCATE(VALUES, Y1)
	SET_OPEN
	VPSUBD  Y0, Y1, Y1
	VMOVDQU Y1, AT(STEPS)
	SUBQ    $8, CX
	JNZ     eight
	VZEROUPPER
	RET

// func locateBases(r ruler, w *words, p *parts, count int)
TEXT ·locateBases(SB), NOSPLIT, $0-40
	LOAD_ARGUMENTS

eight:
	LOCATE(BASES, Y0)
	STORE_CONTEXTS
	VMOVDQU Y0, AT(VALUES)
	SUBQ    $8, CX
	JNZ     eight
	VZEROUPPER
	RET

// func joinWords(r ruler, w *words, p *parts, count int)
//
// This is ruler.first. A magnitude's length in bits is the exponent of its
// float32, less 126. Zero seems very short, so its cell is found to touch zero.
TEXT ·joinWords(SB), NOSPLIT, $0-40
	LOAD_ARGUMENTS
	VPSLLD $7, ONE, Y7
	VPSUBD ONE, Y7, Y7
	VPADDD MANTISSA_BITS, Y7, Y7

eight:
	VMOVDQU   AT(VALUES), Y0
	VPADDD    AT(STEPS), Y0, Y0
	VPSRAD    $31, Y0, Y1
	VPXOR     Y1, Y0, Y0            // magnitude
	VPAND     SIGN, Y1, Y1
	VCVTDQ2PS Y0, Y2
	VPSRLD    $23, Y2, Y2
	VPSUBUSW  Y2, Y7, Y2
	VPMINUD   SHIFT, Y2, Y2         // open
	VPSLLVD   Y2, Y0, Y0
	VPSUBD    Y2, SHIFT, Y3
	VPSLLVD   MANTISSA_BITS, Y3, Y3
	VPADDD    Y3, Y0, Y0
	VPOR      Y1, Y0, Y0
	VMOVDQU   Y0, AT(VALUES)
	SET_OPEN
	SUBQ      $8, CX
	JNZ       eight
	VZEROUPPER
	RET

// func widenHalves(words *uint32, packed *byte, count int)
TEXT ·widenHalves(SB), NOSPLIT, $0-24
	MOVQ words+0(FP), DI
	MOVQ packed+8(FP), SI
	MOVQ count+16(FP), CX

eight:
	VPMOVZXWD -16(SI)(CX*2), Y0
	VMOVDQU   Y0, AT(DI)
	SUBQ      $8, CX
	JNZ       eight
	VZEROUPPER
	RET

// func narrowHalves(packed *byte, words *uint32, count int)
TEXT ·narrowHalves(SB), NOSPLIT, $0-24
	MOVQ packed+0(FP), DI
	MOVQ words+8(FP), SI
	MOVQ count+16(FP), CX

eight:
	VMOVDQU   AT(SI), X0
	VPACKUSDW -16(SI)(CX*4), X0, X0
	VMOVDQU   X0, -16(DI)(CX*2)
	SUBQ      $8, CX
	JNZ       eight
	RET
