//go:build !purego

#include "textflag.h"

// func interleavedCRC(data []byte) uint32
TEXT ·interleavedCRC(SB), NOSPLIT, $0-28
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), CX
	MOVL $-1, R8
	MOVL R8, R9
	MOVL R8, R10
	MOVL R8, R11
	CMPQ CX, $32
	JB   words

stripes:
	CRC32Q (SI), R8
	CRC32Q 8(SI), R9
	CRC32Q 16(SI), R10
	CRC32Q 24(SI), R11
	ADDQ   $32, SI
	SUBQ   $32, CX
	CMPQ   CX, $32
	JAE    stripes

words:
	CMPQ   CX, $8
	JB     bytes
	CRC32Q (SI), R8
	ADDQ   $8, SI
	SUBQ   $8, CX
	JMP    words

bytes:
	TESTQ  CX, CX
	JZ     join
	CRC32B (SI), R8
	INCQ   SI
	DECQ   CX
	JMP    bytes

join:
	MOVL   $-1, AX
	CRC32L R11, AX
	CRC32L R10, AX
	CRC32L R9, AX
	CRC32L R8, AX
	MOVL   AX, ret+24(FP)
	RET
