//go:build !purego

#include "textflag.h"

// func narrow(packed *byte, weights *float32, count int)
TEXT ·narrow(SB), NOSPLIT, $0-24
	MOVQ packed+0(FP), DI
	MOVQ weights+8(FP), SI
	MOVQ count+16(FP), CX

loop:
	VMOVUPS   -32(SI)(CX*4), Y0
	VCVTPS2PH $0, Y0, -16(DI)(CX*2) // to nearest, ties to even
	SUBQ      $8, CX
	JNZ       loop
	VZEROUPPER
	RET

// func widen(weights *float32, packed *byte, count int)
TEXT ·widen(SB), NOSPLIT, $0-24
	MOVQ weights+0(FP), DI
	MOVQ packed+8(FP), SI
	MOVQ count+16(FP), CX

loop:
	VCVTPH2PS -16(SI)(CX*2), Y0
	VMOVUPS   Y0, -32(DI)(CX*4)
	SUBQ      $8, CX
	JNZ       loop
	VZEROUPPER
	RET

// func narrowBF16(packed *byte, weights *float32, count int)
TEXT ·narrowBF16(SB), NOSPLIT, $0-24
	MOVQ     packed+0(FP), DI
	MOVQ     weights+8(FP), SI
	MOVQ     count+16(FP), CX
	VPCMPEQD Y4, Y4, Y4
	VPSRLD   $31, Y4, Y5
	VPSRLD   $17, Y4, Y4      // just under a half
	VPSLLD   $6, Y5, Y6       // the quiet bit

loop:
	VMOVUPS      -32(SI)(CX*4), Y0
	VCMPPS       $3, Y0, Y0, Y3    // NaNs
	VPSRLD       $16, Y0, Y1
	VPAND        Y5, Y1, Y2
	VPADDD       Y4, Y0, Y0
	VPADDD       Y2, Y0, Y0
	VPSRLD       $16, Y0, Y0
	VPOR         Y6, Y1, Y1
	VBLENDVPS    Y3, Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSDW    X1, X0, X0
	VMOVDQU      X0, -16(DI)(CX*2)
	SUBQ         $8, CX
	JNZ          loop
	VZEROUPPER
	RET

// func widenBF16(weights *float32, packed *byte, count int)
TEXT ·widenBF16(SB), NOSPLIT, $0-24
	MOVQ weights+0(FP), DI
	MOVQ packed+8(FP), SI
	MOVQ count+16(FP), CX

loop:
	VPMOVZXWD -16(SI)(CX*2), Y0
	VPSLLD    $16, Y0, Y0
	VMOVUPS   Y0, -32(DI)(CX*4)
	SUBQ      $8, CX
	JNZ       loop
	VZEROUPPER
	RET

// START clears the sums of sizes (Y0) and of squares (Y3), and makes Y4 a mask
// of all but the sign bits.
#define START \
	VXORPS   Y0, Y0, Y0 \
	VXORPS   Y3, Y3, Y3 \
	VPCMPEQD Y4, Y4, Y4 \
	VPSRLD   $1, Y4, Y4

// ADD_STEPS adds the steps from Y2 to Y1 to the sums.
#define ADD_STEPS \
	VSUBPS Y2, Y1, Y1 \
	VANDPS Y4, Y1, Y1 \
	VADDPS Y1, Y0, Y0 \
	VMULPS Y1, Y1, Y1 \
	VADDPS Y1, Y3, Y3

// SUM_LANES leaves the total of sizes in X0, and that of squares in X1.
#define SUM_LANES \
	VHADDPS      Y3, Y0, Y0 \
	VEXTRACTF128 $1, Y0, X1 \
	VADDPS       X1, X0, X0 \
	VHADDPS      X0, X0, X0 \
	VMOVSHDUP    X0, X1     \
	VZEROUPPER

// func stepsFP32(a, b *byte, bytes int) (sizes, squares float32)
TEXT ·stepsFP32(SB), NOSPLIT, $0-32
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DI
	MOVQ bytes+16(FP), CX
	START

loop:
	VMOVUPS -32(SI)(CX*1), Y1
	VMOVUPS -32(DI)(CX*1), Y2
	ADD_STEPS
	SUBQ  $32, CX
	JNZ   loop
	SUM_LANES
	MOVSS X0, sizes+24(FP)
	MOVSS X1, squares+28(FP)
	RET

// func stepsFP16(a, b *byte, bytes int) (sizes, squares float32)
TEXT ·stepsFP16(SB), NOSPLIT, $0-32
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DI
	MOVQ bytes+16(FP), CX
	START

loop:
	VCVTPH2PS -16(SI)(CX*1), Y1
	VCVTPH2PS -16(DI)(CX*1), Y2
	ADD_STEPS
	SUBQ  $16, CX
	JNZ   loop
	SUM_LANES
	MOVSS X0, sizes+24(FP)
	MOVSS X1, squares+28(FP)
	RET

// func stepsBF16(a, b *byte, bytes int) (sizes, squares float32)
TEXT ·stepsBF16(SB), NOSPLIT, $0-32
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DI
	MOVQ bytes+16(FP), CX
	START

loop:
	VPMOVZXWD -16(SI)(CX*1), Y1
	VPMOVZXWD -16(DI)(CX*1), Y2
	VPSLLD    $16, Y1, Y1
	VPSLLD    $16, Y2, Y2
	ADD_STEPS
	SUBQ  $16, CX
	JNZ   loop
	SUM_LANES
	MOVSS X0, sizes+24(FP)
	MOVSS X1, squares+28(FP)
	RET

// func stepsInt8(a, b *byte, bytes int, gridA, gridB Grid) (sizes, squares float32)
TEXT ·stepsInt8(SB), NOSPLIT, $0-48
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DI
	MOVQ bytes+16(FP), CX
	VBROADCASTSS gridA_Scale+24(FP), Y5
	VBROADCASTSS gridA_Bias+28(FP), Y6
	VBROADCASTSS gridB_Scale+32(FP), Y7
	VBROADCASTSS gridB_Bias+36(FP), Y8
	START

loop:
	VPMOVZXBD -8(SI)(CX*1), Y1
	VPMOVZXBD -8(DI)(CX*1), Y2
	VCVTDQ2PS Y1, Y1
	VCVTDQ2PS Y2, Y2
	VMULPS    Y5, Y1, Y1
	VADDPS    Y6, Y1, Y1
	VMULPS    Y7, Y2, Y2
	VADDPS    Y8, Y2, Y2
	ADD_STEPS
	SUBQ  $8, CX
	JNZ   loop
	SUM_LANES
	MOVSS X0, sizes+40(FP)
	MOVSS X1, squares+44(FP)
	RET
