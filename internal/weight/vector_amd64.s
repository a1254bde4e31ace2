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

// ADD_SQUARES adds the squares of Y1-Y2 to the lanes of Y0.
#define ADD_SQUARES \
	VSUBPS Y2, Y1, Y1 \
	VMULPS Y1, Y1, Y1 \
	VADDPS Y1, Y0, Y0

// SUM_LANES leaves the sum of Y0's lanes in X0.
#define SUM_LANES \
	VEXTRACTF128 $1, Y0, X1 \
	VADDPS       X1, X0, X0 \
	VHADDPS      X0, X0, X0 \
	VHADDPS      X0, X0, X0 \
	VZEROUPPER

// func squaresFP32(a, b *byte, bytes int) float32
TEXT ·squaresFP32(SB), NOSPLIT, $0-28
	MOVQ   a+0(FP), SI
	MOVQ   b+8(FP), DI
	MOVQ   bytes+16(FP), CX
	VXORPS Y0, Y0, Y0

loop:
	VMOVUPS -32(SI)(CX*1), Y1
	VMOVUPS -32(DI)(CX*1), Y2
	ADD_SQUARES
	SUBQ  $32, CX
	JNZ   loop
	SUM_LANES
	MOVSS X0, ret+24(FP)
	RET

// func squaresFP16(a, b *byte, bytes int) float32
TEXT ·squaresFP16(SB), NOSPLIT, $0-28
	MOVQ   a+0(FP), SI
	MOVQ   b+8(FP), DI
	MOVQ   bytes+16(FP), CX
	VXORPS Y0, Y0, Y0

loop:
	VCVTPH2PS -16(SI)(CX*1), Y1
	VCVTPH2PS -16(DI)(CX*1), Y2
	ADD_SQUARES
	SUBQ  $16, CX
	JNZ   loop
	SUM_LANES
	MOVSS X0, ret+24(FP)
	RET

// func squaresBF16(a, b *byte, bytes int) float32
TEXT ·squaresBF16(SB), NOSPLIT, $0-28
	MOVQ   a+0(FP), SI
	MOVQ   b+8(FP), DI
	MOVQ   bytes+16(FP), CX
	VXORPS Y0, Y0, Y0

loop:
	VPMOVZXWD -16(SI)(CX*1), Y1
	VPMOVZXWD -16(DI)(CX*1), Y2
	VPSLLD    $16, Y1, Y1
	VPSLLD    $16, Y2, Y2
	ADD_SQUARES
	SUBQ  $16, CX
	JNZ   loop
	SUM_LANES
	MOVSS X0, ret+24(FP)
	RET
