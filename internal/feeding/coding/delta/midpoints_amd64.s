//go:build !purego

#include "textflag.h"

// Both loops take eight words and one byte of the bitmap at a time, with AVX2.

// PACK stores the lanes of Y0 whose bits are set in AX, and moves the pointer past them. It stores eight lanes in all.
#define PACK(pointer) \
	VPMOVZXBD (R9)(AX*8), Y1 \
	VPERMD    Y0, Y1, Y1     \
	VMOVDQU   Y1, (pointer)  \
	POPCNTL   AX, DX         \
	LEAQ      (pointer)(DX*4), pointer

// func separateWords(taken, row *uint32, marked *uint64, count int)
TEXT ·separateWords(SB), NOSPLIT, $0-32
	MOVQ taken+0(FP), DI
	MOVQ row+8(FP), SI
	MOVQ marked+16(FP), R8
	MOVQ count+24(FP), CX
	MOVQ SI, BX
	LEAQ ·markedLanes(SB), R9

eight:
	VMOVDQU (SI), Y0
	MOVBLZX (R8), AX
	PACK(DI)
	XORL    $255, AX
	PACK(BX)
	ADDQ    $32, SI
	INCQ    R8
	SUBQ    $8, CX
	JGT     eight
	VZEROUPPER
	RET

// func interleaveWords(whole, taken, others *uint32, marked *uint64, count int)
TEXT ·interleaveWords(SB), NOSPLIT, $0-40
	MOVQ whole+0(FP), DI
	MOVQ taken+8(FP), SI
	MOVQ others+16(FP), BX
	MOVQ marked+24(FP), R8
	MOVQ count+32(FP), CX
	LEAQ ·laneRanks(SB), R9

eight:
	MOVBLZX   (R8), AX
	VPMOVSXBD (R9)(AX*8), Y0
	VPERMD    (SI), Y0, Y1
	VPERMD    (BX), Y0, Y2
	VBLENDVPS Y0, Y1, Y2, Y1
	VMOVDQU   Y1, (DI)
	POPCNTL   AX, AX
	SHLQ      $2, AX
	ADDQ      AX, SI
	ADDQ      $32, BX
	SUBQ      AX, BX
	ADDQ      $32, DI
	INCQ      R8
	SUBQ      $8, CX
	JGT       eight
	VZEROUPPER
	RET
