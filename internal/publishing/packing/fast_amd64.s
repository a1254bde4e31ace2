//go:build !purego

#include "textflag.h"

// GROUP is the size of a group as float32s or integers.
#define GROUP 1024

// REDUCE leaves in the first lane of X what OP makes of all eight lanes of Y. It overwrites X15.
#define REDUCE(OP, Y, X) \
	VEXTRACTI128 $1, Y, X15; \
	OP           X15, X, X; \
	VPSHUFD      $0x4e, X, X15; \
	OP           X15, X, X; \
	VPSHUFD      $0xb1, X, X15; \
	OP           X15, X, X

// SPREAD puts a general register in every lane.
#define SPREAD(R, X, Y) \
	VMOVD        R, X; \
	VPBROADCASTD X, Y

// func largestMagnitudeAVX2(from *weights) uint32
TEXT ·largestMagnitudeAVX2(SB), NOSPLIT, $0-12
	MOVQ  from+0(FP), SI
	MOVL  $0x7fffffff, AX
	SPREAD(AX, X4, Y4)
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	XORL  CX, CX

next:
	VPAND   (SI)(CX*1), Y4, Y2
	VPAND   32(SI)(CX*1), Y4, Y3
	VPMAXUD Y2, Y0, Y0
	VPMAXUD Y3, Y1, Y1
	ADDQ    $64, CX
	CMPQ    CX, $GROUP
	JB      next

	VPMAXUD Y1, Y0, Y0
	REDUCE(VPMAXUD, Y0, X0)
	VMOVD   X0, AX
	MOVL    AX, ret+8(FP)
	VZEROUPPER
	RET

// func toIntegersAVX2(to *integers, from *weights, factor, inverse float32) (used, wrong uint32)
TEXT ·toIntegersAVX2(SB), NOSPLIT, $0-32
	MOVQ         to+0(FP), DI
	MOVQ         from+8(FP), SI
	VBROADCASTSS factor+16(FP), Y4
	VBROADCASTSS inverse+20(FP), Y5
	VPXOR        Y0, Y0, Y0
	VPXOR        Y1, Y1, Y1
	XORL         CX, CX

next:
	VMOVDQU    (SI)(CX*1), Y2
	VMULPS     Y4, Y2, Y3
	VCVTTPS2DQ Y3, Y3
	VMOVDQU    Y3, (DI)(CX*1)
	VPOR       Y3, Y0, Y0
	VCVTDQ2PS  Y3, Y3
	VMULPS     Y5, Y3, Y3
	VPXOR      Y2, Y3, Y3
	VPOR       Y3, Y1, Y1
	ADDQ       $32, CX
	CMPQ       CX, $GROUP
	JB         next

	REDUCE(VPOR, Y0, X0)
	REDUCE(VPOR, Y1, X1)
	VMOVD X0, AX
	MOVL  AX, used+24(FP)
	VMOVD X1, AX
	MOVL  AX, wrong+28(FP)
	VZEROUPPER
	RET

// func joinAVX2(to *byte, from *integers, width int)
TEXT ·joinAVX2(SB), NOSPLIT, $0-24
	MOVQ  to+0(FP), DI
	MOVQ  from+8(FP), SI
	MOVQ  width+16(FP), DX
	VMOVQ DX, X4
	MOVL  $16, AX
	VMOVQ AX, X5
	VPXOR Y0, Y0, Y0       // the words that are being filled
	VPXOR X1, X1, X1       // how many of their bits are, which BX says too
	XORL  BX, BX
	XORL  CX, CX

next:
	VMOVDQU (SI)(CX*1), Y2
	VPSRLD  $16, Y2, Y2
	VPOR    32(SI)(CX*1), Y2, Y2
	VPSRLW  X1, Y2, Y3
	VPOR    Y3, Y0, Y0
	ADDQ    DX, BX
	CMPQ    BX, $16
	JB      placed
	VMOVDQU Y0, (DI)
	ADDQ    $32, DI
	SUBQ    $16, BX
	VPSUBQ  X1, X5, X3
	VPSLLW  X3, Y2, Y0     // what did not fit
	VPSUBQ  X5, X1, X1

placed:
	VPADDQ X4, X1, X1
	ADDQ   $64, CX
	CMPQ   CX, $GROUP
	JB     next
	VZEROUPPER
	RET

// BEGIN_SPLIT takes the width in DX. It sets the first width bits of every 32 in Y7.
// X1 and BX are the bit of its lane at which an integer begins.
#define BEGIN_SPLIT \
	VMOVQ    DX, X4; \
	MOVL     $16, AX; \
	VMOVQ    AX, X5; \
	MOVL     $15, AX; \
	VMOVQ    AX, X6; \
	VPCMPEQD Y7, Y7, Y7; \
	VPSUBQ   X4, X5, X3; \
	VPSLLW   X3, Y7, Y7; \
	VPSLLD   $16, Y7, Y7; \
	VPXOR    X1, X1, X1; \
	XORL     BX, BX; \
	XORL     CX, CX

// SPLIT leaves the next 16 weights in Y3 and Y0, given the factor in Y8. An integer is read from the word in which it begins and
// the one in which it ends. If those are the same, what the second read adds lies below the integer's bits, and is masked off.
#define SPLIT \
	MOVQ      BX, R8; \
	ADDQ      DX, BX; \
	LEAQ      -1(BX), R9; \
	ANDQ      $-16, R8; \
	ANDQ      $-16, R9; \
	VPAND     X6, X1, X2; \
	VPADDQ    X4, X1, X1; \
	VMOVDQU   (SI)(R8*2), Y0; \
	VMOVDQU   (SI)(R9*2), Y3; \
	VPSLLW    X2, Y0, Y0; \
	VPSUBQ    X2, X5, X2; \
	VPSRLW    X2, Y3, Y3; \
	VPOR      Y3, Y0, Y0; \
	VPSLLD    $16, Y0, Y3; \
	VPAND     Y7, Y0, Y0; \
	VPAND     Y7, Y3, Y3; \
	VCVTDQ2PS Y0, Y0; \
	VCVTDQ2PS Y3, Y3; \
	VMULPS    Y8, Y0, Y0; \
	VMULPS    Y8, Y3, Y3

// func splitAVX2(to *weights, from *byte, width int, factor float32)
TEXT ·splitAVX2(SB), NOSPLIT, $0-28
	MOVQ         to+0(FP), DI
	MOVQ         from+8(FP), SI
	MOVQ         width+16(FP), DX
	VBROADCASTSS factor+24(FP), Y8
	BEGIN_SPLIT

next:
	SPLIT
	VMOVUPS Y3, (DI)(CX*1)
	VMOVUPS Y0, 32(DI)(CX*1)
	ADDQ    $64, CX
	CMPQ    CX, $GROUP
	JB      next
	VZEROUPPER
	RET

// func splitToFP16AVX2(to, from *byte, width int, factor float32)
TEXT ·splitToFP16AVX2(SB), NOSPLIT, $0-28
	MOVQ         to+0(FP), DI
	MOVQ         from+8(FP), SI
	MOVQ         width+16(FP), DX
	VBROADCASTSS factor+24(FP), Y8
	BEGIN_SPLIT

next:
	SPLIT
	VCVTPS2PH $0, Y3, (DI)(CX*1)
	VCVTPS2PH $0, Y0, 16(DI)(CX*1)
	ADDQ      $32, CX
	CMPQ      CX, $(GROUP/2)
	JB        next
	VZEROUPPER
	RET
