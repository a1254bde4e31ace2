//go:build !purego

#include "textflag.h"

// A round moves the bits that the masks in R8 pick: those of two words, or of
// four whose masks have been packed into 16 bits each.

// START_PUSH leaves DI at the top byte, the bits in use there in AX, and their number in DX.
#define START_PUSH \
	MOVQ    stack+0(FP), DI  \
	MOVQ    height+8(FP), DX \
	MOVQ    words+16(FP), SI \
	MOVQ    masks+24(FP), BX \
	MOVQ    count+32(FP), CX \
	LEAQ    (SI)(CX*4), SI   \
	LEAQ    (BX)(CX*4), BX   \
	NEGQ    CX               \
	MOVQ    DX, R8           \
	SHRQ    $3, R8           \
	ADDQ    R8, DI           \
	ANDQ    $7, DX           \
	MOVBQZX (DI), AX         \
	BZHIQ   DX, AX, AX

// PUSH takes the bits from R9, and moves on past the bytes that are now full.
#define PUSH \
	PEXTQ   R8, R9, R9 \
	POPCNTQ R8, R8     \
	SHLXQ   DX, R9, R9 \
	ORQ     R9, AX     \
	MOVQ    AX, (DI)   \
	ADDQ    DX, R8     \
	MOVL    R8, DX     \
	ANDL    $7, DX     \
	ANDL    $56, R8    \
	SHRXQ   R8, AX, AX \
	SHRL    $3, R8     \
	ADDQ    R8, DI

#define START_POP \
	MOVQ stack+0(FP), DI  \
	MOVQ height+8(FP), DX \
	MOVQ words+16(FP), SI \
	MOVQ masks+24(FP), BX \
	MOVQ count+32(FP), CX

// POP leaves the bits in AX. It loads the eight bytes that end at the top.
#define POP \
	POPCNTQ R8, R9             \
	LEAQ    -57(DX), AX        \
	SHRQ    $3, AX             \
	SUBQ    R9, DX             \
	LEAL    (AX*8), R10        \
	MOVL    DX, R9             \
	SUBL    R10, R9            \
	SHRXQ   R9, (DI)(AX*1), AX \
	PDEPQ   R8, AX, AX

// func extractTwos(stack *byte, height uint, words, masks *uint32, count int) (newHeight uint)
TEXT ·extractTwos(SB), NOSPLIT, $0-48
	START_PUSH

round:
	MOVQ (BX)(CX*4), R8
	MOVQ (SI)(CX*4), R9
	PUSH
	ADDQ $2, CX
	JNZ  round

	SUBQ stack+0(FP), DI
	LEAQ (DX)(DI*8), DX
	MOVQ DX, newHeight+40(FP)
	RET

// func extractFours(stack *byte, height uint, words, masks *uint32, count int) (newHeight uint)
TEXT ·extractFours(SB), NOSPLIT, $0-48
	START_PUSH

round:
	VMOVDQU   (BX)(CX*4), X0
	VPAND     (SI)(CX*4), X0, X1
	VPACKUSDW X1, X0, X0
	VMOVQ     X0, R8
	VPEXTRQ   $1, X0, R9
	PUSH
	ADDQ      $4, CX
	JNZ       round

	SUBQ stack+0(FP), DI
	LEAQ (DX)(DI*8), DX
	MOVQ DX, newHeight+40(FP)
	RET

// func depositTwos(stack *byte, height int, words, masks *uint32, count int) (newHeight, left int)
TEXT ·depositTwos(SB), NOSPLIT, $0-56
	START_POP

round:
	MOVQ -8(BX)(CX*4), R8
	POP
	ORQ  AX, -8(SI)(CX*4)
	SUBQ $2, CX
	JZ   done
	CMPQ DX, $64
	JGE  round

done:
	MOVQ DX, newHeight+40(FP)
	MOVQ CX, left+48(FP)
	RET

// func depositFours(stack *byte, height int, words, masks *uint32, count int) (newHeight, left int)
TEXT ·depositFours(SB), NOSPLIT, $0-56
	START_POP

round:
	VPACKUSDW -16(BX)(CX*4), X2, X0
	VPEXTRQ   $1, X0, R8
	POP
	VMOVQ     AX, X1
	VPMOVZXWD X1, X1
	VPOR      -16(SI)(CX*4), X1, X1
	VMOVDQU   X1, -16(SI)(CX*4)
	SUBQ      $4, CX
	JZ        done
	CMPQ      DX, $64
	JGE       round

done:
	MOVQ DX, newHeight+40(FP)
	MOVQ CX, left+48(FP)
	RET
