#include "textflag.h"

// It takes the same steps in the same order as the loop in Go, so the weights get the same bits.
//
// func addFoursSSE(weights, plus, minus *float32, count int, factor float32) float32
TEXT ·addFoursSSE(SB), NOSPLIT, $0-44
	MOVQ   weights+0(FP), DI
	MOVQ   plus+8(FP), SI
	MOVQ   minus+16(FP), DX
	MOVQ   count+24(FP), CX
	MOVSS  factor+32(FP), X0
	SHUFPS $0, X0, X0
	XORPS  X1, X1            // four sums of growth
	XORQ   AX, AX

four:
	MOVUPS (SI)(AX*4), X2
	MOVUPS (DX)(AX*4), X3
	SUBPS  X3, X2
	MULPS  X0, X2         // step
	MOVUPS (DI)(AX*4), X3 // old
	MOVAPS X3, X4
	ADDPS  X2, X4
	MOVUPS X4, (DI)(AX*4)
	ADDPS  X3, X4
	MULPS  X2, X4
	ADDPS  X4, X1
	ADDQ   $4, AX
	CMPQ   AX, CX
	JB     four

	MOVHLPS X1, X2
	ADDPS   X2, X1
	MOVAPS  X1, X2
	SHUFPS  $1, X2, X2
	ADDSS   X2, X1
	MOVSS   X1, ret+40(FP)
	RET
