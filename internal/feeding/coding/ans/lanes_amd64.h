// What the loops of Lanes share.
//
// No input can make them read outside their tables: a context, a symbol and a slot are each cut to their range.

#define LANES R8
#define TABLES R9
#define CONTEXTS SI
#define VALUES DI
#define COUNT BX

#define LOAD_ARGUMENTS \
	MOVQ l+0(FP), LANES            \
	MOVQ tables+8(FP), TABLES      \
	MOVQ contexts+16(FP), CONTEXTS \
	MOVQ values+24(FP), VALUES     \
	MOVQ count+32(FP), COUNT

// FIND_STATES makes STATES those of the vector at position CX.
#define FIND_STATES \
	MOVL CX, R13 \
	ANDL $(const_laneCount-1), R13

#define STATES (LANES)(R13*2)

// An encoder's outputs.
#define SHED R10
#define MASKS R11

// A decoder's input.
#define STACK R10
#define HEIGHT R11

// FIND_TOP leaves in AX the stack's top byte, and in DX the height counted from so many bytes below that.
// Below the bottom lie the zeros of bitstack.Margin.
#define FIND_TOP(bytes) \
	XORL    AX, AX         \
	TESTQ   HEIGHT, HEIGHT \
	CMOVQGT HEIGHT, AX     \
	MOVL    AX, DX         \
	SHRQ    $3, AX         \
	ANDL    $7, DX         \
	ADDL    $(8*bytes), DX
