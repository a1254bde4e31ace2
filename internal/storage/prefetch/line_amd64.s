#include "textflag.h"

// func line(address unsafe.Pointer)
TEXT ·line(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	RET

// func spans(starts *unsafe.Pointer, count, bytes int)
TEXT ·spans(SB), NOSPLIT, $0-24
	MOVQ starts+0(FP), SI
	MOVQ count+8(FP), CX
	MOVQ bytes+16(FP), DX

span:
	MOVQ (SI), AX
	XORL BX, BX

next:
	PREFETCHT0 (AX)(BX*1)
	ADDQ       $64, BX
	CMPQ       BX, DX
	JLT        next
	PREFETCHT0 -1(AX)(DX*1)
	ADDQ       $8, SI
	DECQ       CX
	JNZ        span
	RET
