//go:build !purego

#include "textflag.h"

// func extract(stack *byte, height uint, words, masks *uint32, count int) (newHeight uint)
TEXT ·extract(SB), NOSPLIT, $0-48
	MOVQ    stack+0(FP), DI
	MOVQ    height+8(FP), DX
	MOVQ    words+16(FP), SI
	MOVQ    masks+24(FP), BX
	MOVQ    count+32(FP), CX
	LEAQ    (SI)(CX*4), SI
	LEAQ    (BX)(CX*4), BX
	NEGQ    CX
	MOVQ    DX, R8
	SHRQ    $3, R8
	ADDQ    R8, DI           // the top byte
	ANDQ    $7, DX           // how many of its bits are used
	MOVBQZX (DI), AX
	BZHIQ   DX, AX, AX       // those bits

pair:
	MOVQ    (BX)(CX*4), R8
	MOVQ    (SI)(CX*4), R9
	PEXTQ   R8, R9, R9
	POPCNTQ R8, R8
	SHLXQ   DX, R9, R9
	ORQ     R9, AX
	MOVQ    AX, (DI)
	ADDQ    DX, R8
	MOVL    R8, DX
	ANDL    $7, DX
	ANDL    $56, R8          // the bits of the bytes now full
	SHRXQ   R8, AX, AX
	SHRL    $3, R8
	ADDQ    R8, DI
	ADDQ    $2, CX
	JNZ     pair

	SUBQ stack+0(FP), DI
	LEAQ (DX)(DI*8), DX
	MOVQ DX, newHeight+40(FP)
	RET

// func deposit(stack *byte, height int, words, masks *uint32, count int) (newHeight, left int)
TEXT ·deposit(SB), NOSPLIT, $0-56
	MOVQ stack+0(FP), DI
	MOVQ height+8(FP), DX
	MOVQ words+16(FP), SI
	MOVQ masks+24(FP), BX
	MOVQ count+32(FP), CX

pair:
	MOVQ    -8(BX)(CX*4), R8
	POPCNTQ R8, R9
	LEAQ    -57(DX), AX
	SHRQ    $3, AX           // the first of the eight bytes that end at the top
	SUBQ    R9, DX
	LEAL    (AX*8), R10
	MOVL    DX, R9
	SUBL    R10, R9
	SHRXQ   R9, (DI)(AX*1), AX
	PDEPQ   R8, AX, AX
	ORQ     AX, -8(SI)(CX*4)
	SUBQ    $2, CX
	JZ      done
	CMPQ    DX, $64
	JGE     pair

done:
	MOVQ DX, newHeight+40(FP)
	MOVQ CX, left+48(FP)
	RET
