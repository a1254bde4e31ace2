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
	SPREAD(DX, X4, Y4)
	MOVL  $32, AX
	SPREAD(AX, X5, Y5)
	VPXOR Y0, Y0, Y0       // the words that are being filled
	VPXOR Y1, Y1, Y1       // how many of their bits are, which BX says too
	XORL  BX, BX
	XORL  CX, CX

next:
	VMOVDQU (SI)(CX*1), Y2
	VPSRLVD Y1, Y2, Y3
	VPOR    Y3, Y0, Y0
	ADDQ    DX, BX
	CMPQ    BX, $32
	JB      placed
	VMOVDQU Y0, (DI)
	ADDQ    $32, DI
	SUBQ    $32, BX
	VPSUBD  Y1, Y5, Y3
	VPSLLVD Y3, Y2, Y0     // what did not fit
	VPSUBD  Y5, Y1, Y1

placed:
	VPADDD Y4, Y1, Y1
	ADDQ   $32, CX
	CMPQ   CX, $GROUP
	JB     next
	VZEROUPPER
	RET

// An integer is read from the word in which it begins and the one in which it ends. If those
// are the same, what the second read adds lies below the integer's bits, and is masked off.
//
// func splitAVX2(to *weights, from *byte, width int, factor float32)
TEXT ·splitAVX2(SB), NOSPLIT, $0-28
	MOVQ         to+0(FP), DI
	MOVQ         from+8(FP), SI
	MOVQ         width+16(FP), DX
	VBROADCASTSS factor+24(FP), Y8
	SPREAD(DX, X4, Y4)
	MOVL         $32, AX
	SPREAD(AX, X5, Y5)
	VPCMPEQD     Y7, Y7, Y7
	VPADDD       Y7, Y5, Y6        // 31
	VPSUBD       Y4, Y5, Y3
	VPSLLVD      Y3, Y7, Y7        // the first width bits
	VPXOR        Y1, Y1, Y1        // the bit of its lane at which the integer begins, which BX says too
	XORL         BX, BX
	XORL         CX, CX

next:
	MOVQ      BX, R8
	ADDQ      DX, BX
	LEAQ      -1(BX), R9
	ANDQ      $-32, R8             // 32 bits of a lane take 32 bytes of the group
	ANDQ      $-32, R9
	VPAND     Y6, Y1, Y2
	VPADDD    Y4, Y1, Y1
	VMOVDQU   (SI)(R8*1), Y0
	VMOVDQU   (SI)(R9*1), Y3
	VPSLLVD   Y2, Y0, Y0
	VPSUBD    Y2, Y5, Y2
	VPSRLVD   Y2, Y3, Y3
	VPOR      Y3, Y0, Y0
	VPAND     Y7, Y0, Y0
	VCVTDQ2PS Y0, Y0
	VMULPS    Y8, Y0, Y0
	VMOVUPS   Y0, (DI)(CX*1)
	ADDQ      $32, CX
	CMPQ      CX, $GROUP
	JB        next
	VZEROUPPER
	RET
