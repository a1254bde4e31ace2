//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Both loops keep the tables in BX, the contexts in SI, the values in DI, a
// position in CX, and the state's halves in R8 and R9.

// ENCODE adds the bits for the value at the given offset to those in R10. The
// low byte of R11 counts them, and escape flags gather above it.
#define ENCODE(offset, state) \
	MOVL    offset(SI)(CX*4), AX \
	MOVQ    (BX)(AX*8), R13 \
	MOVL    offset(DI)(CX*4), AX \
	ADDL    $const_Reach, AX \
	CMPL    AX, R14 \
	CMOVLHI R14, AX \
	MOVL    Table_encode+encoding_bias(R13)(AX*8), DX \
	MOVLQSX Table_encode+encoding_start(R13)(AX*8), AX \
	ADDL    state, DX \
	SHRL    $16, DX \
	LEAQ    Table_next(R13)(AX*2), R13 \
	BZHIL   DX, state, AX \
	SHRXL   DX, state, state \
	MOVWLZX (R13)(state*2), state \
	SHLXQ   R11, AX, AX \
	ORQ     AX, R10 \
	ADDL    DX, R11

// func encodeGroups(s *State, tables *Tables, contexts *uint32, values *int32, count int, fields *bitstack.Field) (escaped bool)
TEXT ·encodeGroups(SB), NOSPLIT, $0-49
	MOVQ s+0(FP), AX
	MOVL State_first(AX), R8
	MOVL State_second(AX), R9
	ADDL $const_states, R8
	ADDL $const_states, R9
	MOVQ tables+8(FP), BX
	MOVQ contexts+16(FP), SI
	MOVQ values+24(FP), DI
	MOVQ count+32(FP), CX
	MOVQ fields+40(FP), R15
	MOVL $const_escape, R14
	XORL R12, R12

group:
	XORL R10, R10
	XORL R11, R11
	ENCODE(-4, R9)
	ENCODE(-8, R8)
	ENCODE(-12, R9)
	ENCODE(-16, R8)
	SHLQ $8, R10
	MOVB R11, R10
	ORL  R11, R12
	MOVQ R10, -8(R15)(CX*2)
	SUBQ $const_group, CX
	JNZ  group

	MOVQ s+0(FP), AX
	SUBL $const_states, R8
	SUBL $const_states, R9
	MOVL R8, State_first(AX)
	MOVL R9, State_second(AX)
	SHRL $8, R12
	SETNE escaped+48(FP)
	RET

// The speed of decoding is that of one chain: a state picks an entry, whose width says which
// bits make the next state. So all else is kept off that chain. A state is held as two
// parts, the entry's base and the bits, and the base is added to the table's address meanwhile.

// DECODE takes the value at the given offset from the low R11 bits of R10, above which R10
// is clear. The state is base+low. R12 keeps the greatest value.
#define DECODE(offset, base, low) \
	MOVL    offset(SI)(CX*4), AX                        \
	MOVQ    (BX)(AX*8), R13                             \
	LEAQ    (R13)(base*4), R13                          \
	MOVBLZX Table_decode+decoding_bits(R13)(low*4), AX  \
	SUBL    AX, R11                                     \
	MOVBLSX Table_decode+decoding_value(R13)(low*4), AX \
	MOVWLZX Table_decode+decoding_base(R13)(low*4), base \
	SHRXQ   R11, R10, low                               \
	BZHIQ   R11, R10, R10                               \
	MOVL    AX, offset(DI)(CX*4)                        \
	CMPL    AX, R12                                     \
	CMOVLGT AX, R12

// func decodeGroups(s *State, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight, done int, most int32)
TEXT ·decodeGroups(SB), NOSPLIT, $8-76
	MOVQ s+0(FP), AX
	MOVL State_first(AX), R8
	MOVL State_second(AX), R9
	XORL DX, DX
	XORL R15, R15
	MOVQ tables+8(FP), BX
	MOVQ contexts+16(FP), SI
	MOVQ values+24(FP), DI
	XORL CX, CX
	XORL R12, R12

	// R14 is the first of the eight bytes in R10, counted in bits. The height is R14+R11.
	MOVQ height+48(FP), R11
	LEAQ -56(R11), R14
	ANDQ $-8, R14
	SUBQ R14, R11

group:
	MOVQ  R14, AX
	SHRQ  $3, AX
	ADDQ  stack+40(FP), AX
	BZHIQ R11, (AX), R10
	DECODE(0, R8, DX)
	DECODE(4, R9, R15)
	DECODE(8, R8, DX)

	// The next eight bytes are chosen one value early, so that they are loaded in time. At least
	// 56 bits of them are then unread, and the last value of this group and all the next take at most 50.
	MOVQ R11, early-8(SP)
	DECODE(12, R9, R15)
	MOVQ early-8(SP), AX
	XORL $63, AX
	ANDL $56, AX
	ADDQ AX, R11
	ADDQ $const_group, CX
	SUBQ AX, R14
	JLT  done
	CMPQ CX, count+32(FP)
	JNE  group

done:
	MOVQ s+0(FP), AX
	ADDL DX, R8
	ADDL R15, R9
	MOVL R8, State_first(AX)
	MOVL R9, State_second(AX)
	ADDQ R11, R14
	MOVQ R14, newHeight+56(FP)
	MOVQ CX, done+64(FP)
	MOVL R12, most+72(FP)
	RET
