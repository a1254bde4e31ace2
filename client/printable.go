package client

import (
	"context"
	"strings"
	"unicode"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// printable replaces control codes, new lines included. Names and reasons come from hosts and relays,
// and end up on terminals and in logs, where a stolen one could otherwise clear the screen or forge a line.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) || unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			return ' '
		}
		return r
	}, text)
}

// printableAnswers is an interceptor that makes every text of an answer printable, and an error's but for its new lines.
func printableAnswers(ctx context.Context, method string, request, answer any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, answer, connection, options...)
	if failure, isStatus := status.FromError(err); err != nil && isStatus {
		return printableStatus(failure)
	}
	switch answer := answer.(type) {
	case *freshetv1.LookupManyResponse: // spared the reflection
		answer.Host = printable(answer.Host)
	case proto.Message:
		makePrintable(answer.ProtoReflect())
	}
	return err
}

func makePrintable(message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch kind := field.Kind(); {
		case field.IsMap():
			value.Map().Range(func(key protoreflect.MapKey, item protoreflect.Value) bool {
				value.Map().Set(key, printableValue(field.MapValue().Kind(), item))
				return true
			})
		case kind != protoreflect.StringKind && kind != protoreflect.MessageKind:
		case field.IsList():
			for i, list := 0, value.List(); i < list.Len(); i++ {
				list.Set(i, printableValue(kind, list.Get(i)))
			}
		default:
			message.Set(field, printableValue(kind, value))
		}
		return true
	})
}

func printableValue(kind protoreflect.Kind, value protoreflect.Value) protoreflect.Value {
	switch kind {
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(printable(value.String()))
	case protoreflect.MessageKind:
		makePrintable(value.Message())
	}
	return value
}

func printableStatus(failure *status.Status) error {
	lines := strings.Split(failure.Message(), "\n")
	for i := range lines {
		lines[i] = printable(lines[i])
	}
	cleaned := failure.Proto()
	cleaned.Message = strings.Join(lines, "\n")
	return status.ErrorProto(cleaned)
}
