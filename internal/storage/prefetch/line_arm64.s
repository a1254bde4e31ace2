#include "textflag.h"

// func line(address unsafe.Pointer)
TEXT ·line(SB), NOSPLIT, $0-8
	MOVD address+0(FP), R0
	PRFM (R0), PLDL1KEEP
	RET

// func spans(starts *unsafe.Pointer, count, bytes int)
TEXT ·spans(SB), NOSPLIT, $0-24
	MOVD starts+0(FP), R0
	MOVD count+8(FP), R1
	MOVD bytes+16(FP), R2

span:
	MOVD.P 8(R0), R3
	ADD    R2, R3, R4

next:
	PRFM (R3), PLDL1KEEP
	ADD  $64, R3
	CMP  R4, R3
	BLO  next
	SUB  $1, R4
	PRFM (R4), PLDL1KEEP
	SUB  $1, R1
	CBNZ R1, span
	RET
