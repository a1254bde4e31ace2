//go:build !purego

#include "textflag.h"

// These are PushMasked and PopMasked for AVX-512. Both take any number of words.

#define WORDS SI
#define MASKS BX

DATA lowHalves<>+0(SB)/8, $0x0e0c0a0806040200
DATA lowHalves<>+8(SB)/8, $0x1e1c1a1816141210
DATA lowHalves<>+16(SB)/8, $0x2e2c2a2826242220
DATA lowHalves<>+24(SB)/8, $0x3e3c3a3836343230
GLOBL lowHalves<>(SB), RODATA|NOPTR, $32

// func pushVectors(stack *byte, height uint, words, masks *uint32, count int, fours bool) (newHeight uint)
//
// A round joins neighbouring words, two or four at a time, into eight fields of up to 56 bits. It shifts each field
// to its place within a byte, hands its last, partial byte on to the next field, and stores only the full bytes.
TEXT ·pushVectors(SB), NOSPLIT, $0-56
	MOVQ    stack+0(FP), DI
	MOVQ    height+8(FP), DX
	MOVQ    words+16(FP), WORDS
	MOVQ    masks+24(FP), MASKS
	MOVQ    count+32(FP), CX
	MOVBLZX fours+40(FP), R9

	VPBROADCASTQ DX, Z13           // the height
	MOVQ         DX, AX
	SHRQ         $3, AX
	ADDQ         AX, DI
	ANDL         $7, DX
	MOVBLZX      (DI), AX
	BZHIL        DX, AX, AX
	VPBROADCASTQ AX, Z14           // the partial byte at the top
	VPXOR        X8, X8, X8
	VPTERNLOGD   $0xff, Z8, Z8, Z9
	VPSRLQ       $61, Z9, Z10      // 7
	VPSRLQ       $32, Z9, Z11
	VPSRLD       $16, Z9, Z12
	VPMOVZXBW    lowHalves<>(SB), Z7

round:
	MOVL        $32, DX
	CMPQ        CX, DX
	CMOVQLT     CX, DX
	MOVL        $-1, AX
	BZHIL       DX, AX, AX
	KMOVD       AX, K1
	VMOVDQU32.Z (MASKS), K1, Z1
	VPANDD.Z    (WORDS), Z1, K1, Z0
	TESTL       R9, R9
	JZ          joinHalves

	// Fours: the low halves of 32 words fill one vector, and each two are joined.
	KSHIFTRD    $16, K1, K1
	VMOVDQU32.Z 64(MASKS), K1, Z3
	VPANDD.Z    64(WORDS), Z3, K1, Z2
	VPERMT2W    Z3, Z7, Z1
	VPERMT2W    Z2, Z7, Z0
	VPANDD      Z12, Z1, Z2
	VPOPCNTD    Z2, Z2
	VPSRLD      $16, Z0, Z3
	VPSLLVD     Z2, Z3, Z3
	VPTERNLOGD  $0xea, Z3, Z12, Z0 // Z0&Z12 | Z3
	ADDQ        $64, WORDS
	ADDQ        $64, MASKS
	SUBQ        $16, CX

joinHalves:
	VPANDQ     Z11, Z1, Z2
	VPOPCNTQ   Z2, Z2
	VPSRLQ     $32, Z0, Z3
	VPSLLVQ    Z2, Z3, Z3
	VPTERNLOGQ $0xea, Z3, Z11, Z0 // fields
	VPOPCNTQ   Z1, Z1             // their widths

	VALIGNQ $7, Z8, Z1, Z2
	VPADDQ  Z1, Z2, Z2
	VALIGNQ $6, Z8, Z2, Z3
	VPADDQ  Z3, Z2, Z2
	VALIGNQ $4, Z8, Z2, Z3
	VPADDQ  Z3, Z2, Z2
	VPADDQ  Z13, Z2, Z2    // where they end
	VPSUBQ  Z1, Z2, Z1     // where they start
	VPANDNQ Z13, Z10, Z6
	VPERMQ  Z2, Z10, Z13
	VPANDQ  Z10, Z1, Z3
	VPSLLVQ Z3, Z0, Z0
	VPANDNQ Z1, Z10, Z1
	VPANDNQ Z2, Z10, Z2    // where their partial bytes start
	VPSUBQ  Z1, Z2, Z5     // the bits in their full bytes
	VPSRLVQ Z5, Z0, Z3     // the partial bytes

	// Several short fields may share a byte. Each gathers the bits of all before it there.
	VPCMPEQQ Z1, Z2, K1
	VALIGNQ  $7, Z8, Z3, Z4
	VPORQ    Z4, Z3, K1, Z3
	VALIGNQ  $6, Z8, Z2, Z1
	VPCMPEQQ Z1, Z2, K1
	VALIGNQ  $6, Z8, Z3, Z4
	VPORQ    Z4, Z3, K1, Z3
	VALIGNQ  $4, Z8, Z2, Z1
	VPCMPEQQ Z1, Z2, K1
	VALIGNQ  $4, Z8, Z3, Z4
	VPORQ    Z4, Z3, K1, Z3
	VPCMPEQQ Z6, Z2, K1
	VPORQ    Z14, Z3, K1, Z3
	VALIGNQ  $7, Z14, Z3, Z4
	VPERMQ   Z3, Z10, Z14
	VPORQ    Z4, Z0, Z0

	VPSLLVQ     Z5, Z9, Z5
	VPTESTNMB   Z5, Z5, K1
	VPCOMPRESSB Z0, K1, Z0
	VMOVDQU64   Z0, (DI)
	KMOVQ       K1, AX
	POPCNTQ     AX, AX
	ADDQ        AX, DI
	ADDQ        $64, WORDS
	ADDQ        $64, MASKS
	SUBQ        $16, CX
	JGT         round

	VMOVQ X14, (DI)
	VMOVQ X13, AX
	MOVQ  AX, newHeight+48(FP)
	VZEROUPPER
	RET

// func popVectors(stack *byte, height int, words, masks *uint32, count int) (newHeight int)
//
// A round loads the top 56 bytes, and each lane picks the two words that its field may lie in.
// Below the bottom it reads the zeros of the Margin.
TEXT ·popVectors(SB), NOSPLIT, $0-48
	MOVQ       stack+0(FP), DI
	MOVQ       height+8(FP), R8
	MOVQ       words+16(FP), WORDS
	MOVQ       masks+24(FP), MASKS
	MOVQ       count+32(FP), DX
	LEAQ       -1(DX), CX
	ANDQ       $-16, CX
	SUBQ       CX, DX
	MOVL       $-1, AX
	BZHIL      DX, AX, AX
	KMOVW      AX, K1
	VPXOR      X8, X8, X8

round:
	VMOVDQU32.Z (MASKS)(CX*4), K1, Z1
	VPOPCNTD    Z1, Z2
	VALIGND     $1, Z2, Z8, Z3
	VPADDD      Z3, Z2, Z2
	VALIGND     $2, Z2, Z8, Z3
	VPADDD      Z3, Z2, Z2
	VALIGND     $4, Z2, Z8, Z3
	VPADDD      Z3, Z2, Z2
	VALIGND     $8, Z2, Z8, Z3
	VPADDD      Z3, Z2, Z2            // how far below the top each field starts

	XORL         AX, AX
	TESTQ        R8, R8
	CMOVQGT      R8, AX
	MOVL         AX, DX
	SHRQ         $3, AX
	ANDL         $7, DX
	ADDL         $(8*56), DX
	VPBROADCASTD DX, Z3
	VMOVD        X2, DX
	SUBQ         DX, R8
	VPSUBD       Z2, Z3, Z2
	VPSRLD       $5, Z2, Z3
	VPERMD       -56(DI)(AX*1), Z3, Z0
	VPERMD       -52(DI)(AX*1), Z3, Z3
	VPSHRDVD     Z2, Z3, Z0
	VPANDD       Z1, Z0, Z0
	VPORD        (WORDS)(CX*4), Z0, K1, Z0
	VMOVDQU32    Z0, K1, (WORDS)(CX*4)
	KXNORW       K0, K0, K1
	SUBQ         $16, CX
	JGE          round

	MOVQ R8, newHeight+40(FP)
	VZEROUPPER
	RET
