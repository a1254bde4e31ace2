//go:build !purego

#include "textflag.h"

// inOrder undoes the interleaving of two rounds of packing.
DATA inOrder<>+0(SB)/8, $0x0703060205010400
GLOBL inOrder<>(SB), RODATA|NOPTR, $8

// REDUCE leaves in AX all eight lanes of a vector, joined by op. x is the lower half of y.
#define REDUCE(op, y, x) \
	VEXTRACTI128 $1, y, X0    \
	op           X0, x, x     \
	VPSHUFD      $0x4e, x, X0 \
	op           X0, x, x     \
	VPSHUFD      $0xb1, x, X0 \
	op           X0, x, x     \
	VMOVD        x, AX

// func lowestBitAVX2(weights *float32, length int) uint32
TEXT ·lowestBitAVX2(SB), NOSPLIT, $0-20
	MOVQ     weights+0(FP), SI
	MOVQ     length+8(FP), CX
	VPCMPEQD Y8, Y8, Y8       // minus one
	VPSRLD   $1, Y8, Y9       // all but the sign
	VPSRLD   $9, Y8, Y10      // the fraction
	VMOVDQA  Y8, Y7

next:
	VPAND   (SI), Y9, Y0
	VPADDD  Y8, Y0, Y1
	VPAND   Y0, Y1, Y1   // without its lowest bit
	VPAND   Y10, Y0, Y2
	VPSIGND Y2, Y1, Y1   // or zero, for a power of two
	VSUBPS  Y1, Y0, Y0
	VPADDD  Y8, Y0, Y0
	VPMINUD Y0, Y7, Y7
	ADDQ    $32, SI
	SUBQ    $8, CX
	JNZ     next

	REDUCE(VPMINUD, Y7, X7)
	MOVL AX, ret+16(FP)
	VZEROUPPER
	RET

// STEPS finds those of the n'th eight weights of a group. It gathers their magnitudes in Y7, and wrong bits in Y6.
#define STEPS(n, to) \
	VMOVDQU (32*n)(SI), Y4     \
	VADDPS  Y8, Y4, to         \
	VSUBPS  Y8, to, Y5         \
	VPXOR   Y4, Y5, Y10        \
	VSUBPS  Y4, Y5, Y5         \
	VPOR    Y10, Y5, Y5        \
	VPOR    Y5, Y6, Y6         \
	VADDPS  (32*n)(DX), Y8, Y4 \
	VPSUBD  Y4, to, to         \
	VPSRAD  $31, to, Y4        \
	VPXOR   to, Y4, Y4         \
	VPOR    Y4, Y7, Y7

// func findStepsAVX2(steps *int8, bases, values *float32, length int, offset float32) (magnitudes, wrong uint32)
TEXT ·findStepsAVX2(SB), NOSPLIT, $0-48
	MOVQ         steps+0(FP), DI
	MOVQ         bases+8(FP), DX
	MOVQ         values+16(FP), SI
	MOVQ         length+24(FP), CX
	VBROADCASTSS offset+32(FP), Y8
	VPMOVZXBD    inOrder<>(SB), Y9
	VPXOR        Y6, Y6, Y6
	VPXOR        Y7, Y7, Y7

group:
	STEPS(0, Y0)
	STEPS(1, Y1)
	STEPS(2, Y2)
	STEPS(3, Y3)
	VPACKSSDW Y1, Y0, Y0
	VPACKSSDW Y3, Y2, Y2
	VPACKSSWB Y2, Y0, Y0
	VPERMD    Y0, Y9, Y0
	VMOVDQU   Y0, (DI)
	ADDQ      $128, SI
	ADDQ      $128, DX
	ADDQ      $32, DI
	SUBQ      $32, CX
	JNZ       group

	REDUCE(VPOR, Y7, X7)
	MOVL AX, magnitudes+40(FP)
	REDUCE(VPOR, Y6, X6)
	MOVL AX, wrong+44(FP)
	VZEROUPPER
	RET

// func sliceAVX2(planes *byte, steps *int8, length, count int)
TEXT ·sliceAVX2(SB), NOSPLIT, $0-32
	MOVQ  planes+0(FP), DI
	MOVQ  steps+8(FP), SI
	MOVQ  length+16(FP), CX
	MOVQ  count+24(FP), R8
	MOVQ  $8, AX
	SUBQ  R8, AX
	VMOVQ AX, X8

group:
	VMOVDQU (SI), Y0
	VPSLLW  X8, Y0, Y0 // what comes in from a neighbouring byte lies below the last plane
	MOVQ    R8, BX

plane:
	VPMOVMSKB Y0, AX
	MOVL      AX, (DI)
	VPADDB    Y0, Y0, Y0
	ADDQ      $4, DI
	DECQ      BX
	JNZ       plane
	ADDQ      $32, SI
	SUBQ      $32, CX
	JNZ       group
	VZEROUPPER
	RET
