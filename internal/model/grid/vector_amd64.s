//go:build !purego

#include "textflag.h"

#define ROUND_FOUR(offset) \
	VCVTPS2PD  offset(SI)(CX*4), Y0 \
	VADDPD     Y4, Y0, Y1           \
	VSUBPD     Y4, Y1, Y1           \
	VANDPD     Y6, Y0, Y2           \
	VCMPPD     $0x12, Y5, Y2, Y2    \ // at most the limit
	VBLENDVPD  Y2, Y1, Y0, Y0       \
	VCVTPD2PSY Y0, X0               \
	VMOVUPS    offset(SI)(CX*4), X1 \
	VCMPPS     $3, X1, X1, X2       \ // a NaN keeps its own bits
	VBLENDVPS  X2, X1, X0, X0       \
	VMOVUPS    X0, offset(DI)(CX*4)

// func roundEights(rounded, weights *float32, count int, shift, limit float64)
TEXT ·roundEights(SB), NOSPLIT, $0-40
	MOVQ         rounded+0(FP), DI
	MOVQ         weights+8(FP), SI
	MOVQ         count+16(FP), CX
	VBROADCASTSD shift+24(FP), Y4
	VBROADCASTSD limit+32(FP), Y5
	VPCMPEQD     Y6, Y6, Y6
	VPSRLQ       $1, Y6, Y6

loop:
	ROUND_FOUR(-16)
	ROUND_FOUR(-32)
	SUBQ $8, CX
	JNZ  loop
	VZEROUPPER
	RET

// func lowestBitOfEights(weights *float32, count int) (lowest int32)
//
// The place of a lone bit is the exponent of its float32, less 127.
TEXT ·lowestBitOfEights(SB), NOSPLIT, $0-20
	MOVQ     weights+0(FP), SI
	MOVQ     count+8(FP), CX
	VPCMPEQD Y4, Y4, Y4
	VPSRLD   $31, Y4, Y5      // 1
	VPSRLD   $25, Y4, Y6      // 127
	VPSRLD   $1, Y4, Y4       // all but the sign
	VPSLLD   $23, Y5, Y7      // the implicit bit
	VPXOR    Y8, Y8, Y8
	VMOVDQA  Y4, Y3

loop:
	VPAND     -32(SI)(CX*4), Y4, Y0
	VPOR      Y7, Y0, Y1
	VPSUBD    Y1, Y8, Y2
	VPAND     Y2, Y1, Y1
	VCVTDQ2PS Y1, Y1
	VPSRLD    $23, Y1, Y1
	VPSUBD    Y6, Y1, Y1
	VPSRLD    $23, Y0, Y2
	VPMAXUD   Y5, Y2, Y2
	VPADDD    Y2, Y1, Y1
	VPCMPEQD  Y8, Y0, Y0
	VPOR      Y0, Y1, Y1            // leaves zeros out
	VPMINUD   Y1, Y3, Y3
	SUBQ      $8, CX
	JNZ       loop

	VEXTRACTI128 $1, Y3, X0
	VPMINUD      X0, X3, X3
	VPSHUFD      $0x4e, X3, X0
	VPMINUD      X0, X3, X3
	VPSHUFD      $0xb1, X3, X0
	VPMINUD      X0, X3, X3
	VMOVSS       X3, lowest+16(FP)
	VZEROUPPER
	RET
