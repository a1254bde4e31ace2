//go:build !purego

#include "textflag.h"

// The constants of a grid's ruler, in every lane.
#define GRID Y8
#define MANTISSA Y9
#define SIGN_BIT Y10
#define BELOW_SIGN Y11
#define UNITY Y12
#define NOTHING Y13

// EIGHT is the eight words below a position that counts down.
#define EIGHT -32(SI)(CX*4)

#define LOAD_RULER \
	VBROADCASTSS r_shift+0(FP), GRID            \
	VBROADCASTSS r_mantissaBits+4(FP), MANTISSA \
	VBROADCASTSS r_signBit+8(FP), SIGN_BIT      \
	VPXOR        NOTHING, NOTHING, NOTHING      \
	VPCMPEQD     UNITY, UNITY, UNITY            \
	VPSRLD       $31, UNITY, UNITY              \
	VPSLLVD      SIGN_BIT, UNITY, BELOW_SIGN    \
	VPSUBD       UNITY, BELOW_SIGN, BELOW_SIGN  \
	MOVQ         words+16(FP), SI               \
	MOVQ         count+24(FP), CX

// UNPACK is ruler.unpack. It leaves the words in Y0, their magnitudes in Y1 and their spacings in Y2.
#define UNPACK \
	VMOVDQU  EIGHT, Y0          \
	VPAND    BELOW_SIGN, Y0, Y1 \
	VPSRLVD  MANTISSA, Y1, Y2   \
	VPSUBUSW UNITY, Y2, Y2

// func lowestSetBit(r ruler, words *uint32, count int) (least uint32)
//
// The place of a lone bit is the exponent of its float32, less 127.
TEXT ·lowestSetBit(SB), NOSPLIT, $0-36
	LOAD_RULER
	VPSLLVD  MANTISSA, UNITY, Y14 // the implicit bit
	VPSLLD   $7, UNITY, Y7
	VPSUBD   UNITY, Y7, Y7        // 127
	VPCMPEQD Y6, Y6, Y6

next:
	UNPACK
	VPOR      Y14, Y1, Y3
	VPSUBD    Y3, NOTHING, Y4
	VPAND     Y4, Y3, Y3
	VCVTDQ2PS Y3, Y3
	VPSRLD    $23, Y3, Y3
	VPSUBD    Y7, Y2, Y2
	VPADDD    Y2, Y3, Y3
	VPCMPEQD  NOTHING, Y1, Y1
	VPANDN    Y3, Y1, Y3      // both zeros give the finest grid,
	VPCMPEQD  NOTHING, Y0, Y0
	VPOR      Y0, Y3, Y3      // but the positive one then allows any
	VPMINUD   Y3, Y6, Y6
	SUBQ      $8, CX
	JNZ       next

	VEXTRACTI128 $1, Y6, X0
	VPMINUD      X0, X6, X6
	VPSHUFD      $0x4e, X6, X0
	VPMINUD      X0, X6, X6
	VPSHUFD      $0xb1, X6, X0
	VPMINUD      X0, X6, X6
	VMOVD        X6, AX
	MOVL         AX, least+32(FP)
	VZEROUPPER
	RET

// func sumSpacings(r ruler, words *uint32, count int) (coarser, finer uint32)
TEXT ·sumSpacings(SB), NOSPLIT, $0-40
	LOAD_RULER
	VPXOR Y6, Y6, Y6
	VPXOR Y7, Y7, Y7

next:
	UNPACK
	VPSUBUSW Y2, GRID, Y3
	VPCMPEQD NOTHING, Y1, Y1
	VPANDN   Y3, Y1, Y3
	VPADDD   Y3, Y6, Y6
	VPSUBUSW GRID, Y2, Y3
	VPADDD   Y3, Y7, Y7
	SUBQ     $8, CX
	JNZ      next

	VPHADDD      Y7, Y6, Y6
	VEXTRACTI128 $1, Y6, X0
	VPADDD       X0, X6, X6
	VPHADDD      X6, X6, X6
	VMOVD        X6, AX
	MOVL         AX, coarser+32(FP)
	VPEXTRD      $1, X6, AX
	MOVL         AX, finer+36(FP)
	VZEROUPPER
	RET

// func contractWords(r ruler, words *uint32, count int)
TEXT ·contractWords(SB), NOSPLIT, $0-32
	LOAD_RULER

next:
	UNPACK
	VPMINUD GRID, Y2, Y2     // finer
	VPSLLVD MANTISSA, Y2, Y3
	VPSUBD  Y3, Y1, Y1
	VPADDD  Y1, Y1, Y1
	VPSUBD  Y2, GRID, Y2
	VPSRLVD Y2, Y1, Y1       // halves
	VPADDD  UNITY, Y1, Y1
	VPSRLD  $1, Y1, Y1       // nearest
	VPSRLVD SIGN_BIT, Y0, Y0
	VPMINUD Y1, Y0, Y0       // negative
	VPSUBD  Y0, Y1, Y1
	VPSLLVD SIGN_BIT, Y0, Y0
	VPOR    Y0, Y1, Y1
	VMOVDQU Y1, EIGHT
	SUBQ    $8, CX
	JNZ     next
	VZEROUPPER
	RET

// func expandWords(r ruler, words *uint32, count int)
//
// The middle of this is ruler.first, as in joinWords.
TEXT ·expandWords(SB), NOSPLIT, $0-32
	LOAD_RULER
	VPSLLD $7, UNITY, Y7
	VPSUBD UNITY, Y7, Y7
	VPADDD MANTISSA, Y7, Y7

next:
	VMOVDQU   EIGHT, Y1
	VPSRLVD   SIGN_BIT, Y1, Y0
	VPAND     UNITY, Y0, Y0      // negative
	VPADDD    Y0, Y1, Y1
	VPAND     BELOW_SIGN, Y1, Y1
	VCVTDQ2PS Y1, Y2
	VPSRLD    $23, Y2, Y2
	VPSUBUSW  Y2, Y7, Y2
	VPCMPEQD  NOTHING, Y1, Y4
	VPOR      Y4, Y2, Y2
	VPMINUD   GRID, Y2, Y2       // open
	VPSLLVD   Y2, Y1, Y1
	VPSUBD    Y2, GRID, Y3
	VPSLLVD   MANTISSA, Y3, Y3
	VPADDD    Y3, Y1, Y1
	VPAND     BELOW_SIGN, Y1, Y1
	VPSLLVD   SIGN_BIT, Y0, Y0
	VPOR      Y0, Y1, Y1
	VMOVDQU   Y1, EIGHT
	SUBQ      $8, CX
	JNZ       next
	VZEROUPPER
	RET
