package origin

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/port"
)

// modelOf returns the model whose copies have the rows of a recorded table.
func (o *origin) modelOf(table string) partition.Model {
	return o.replica.Catalog().ModelOfTable(table)
}

// A trainer's certificate may be for one model. Its requests are checked as they arrive, before
// any handler sees them, since a node passes some on to the leader under its own certificate.

// layoutsWriter is the name under which all PyTorch trainers take turns to change a layout. One that is fenced tries again.
const layoutsWriter = "freshet-layouts"

func (o *origin) limitCallToModel(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := o.checkCallersModel(ctx, request); err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (o *origin) checkCallersModel(ctx context.Context, request any) error {
	if model := port.Caller(ctx).Model; model != "" {
		return checkWithinModel(o.replica.Catalog(), model, request)
	}
	return nil
}

// limitStreamToModel ends a stream at a refusal. So it leaves out PublishToNode, which carries many calls, and checks each itself.
func (o *origin) limitStreamToModel(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if model := port.Caller(stream.Context()).Model; model != "" && info.FullMethod != freshetv1.PublishService_PublishToNode_FullMethodName {
		stream = limitedStream{ServerStream: stream, origin: o, model: model}
	}
	return handle(server, stream)
}

type limitedStream struct {
	grpc.ServerStream
	origin *origin
	model  string
}

func (s limitedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return checkWithinModel(s.origin.replica.Catalog(), s.model, request)
}

// checkWithinModel returns a gRPC error if a request, or any message in it, could change another model's rows, pace its loads or fence its trainers.
func checkWithinModel(known *catalog.Catalog, model string, request any) (refusal error) {
	switch part := request.(type) {
	case *freshetv1.Rows:
		return checkTableOfModel(known, model, part.Table)
	case *freshetv1.ReserveRequest:
		if part.Rows == 0 {
			return nil
		}
		return checkTableOfModel(known, model, part.Table)
	case *freshetv1.RecordLoadRequest:
		if part.Epoch != 0 {
			refusal = checkWriterOfModel(model, part.Writer)
		}
		for _, table := range part.Tables {
			refusal = cmp.Or(refusal, checkTableOfModel(known, model, table))
		}
		return refusal
	case *freshetv1.RecordProofsRequest:
		for table := range part.Tables {
			refusal = cmp.Or(refusal, checkTableOfModel(known, model, table))
		}
		return refusal
	case *freshetv1.NoteComparisonRequest:
		for _, table := range part.Tables {
			refusal = cmp.Or(refusal, checkTableOfModel(known, model, table))
		}
		return refusal
	case interface{ GetWriter() string }:
		return checkWriterOfModel(model, part.GetWriter())
	}
	message, isMessage := request.(proto.Message)
	if !isMessage {
		return status.Error(codes.PermissionDenied, "a certificate for one model may not make this call")
	}
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := 0; i < value.List().Len() && refusal == nil; i++ {
				refusal = checkWithinModel(known, model, value.List().Get(i).Message().Interface())
			}
		default:
			refusal = checkWithinModel(known, model, value.Message().Interface())
		}
		return refusal == nil
	})
	return refusal
}

func checkTableOfModel(known *catalog.Catalog, model, table string) error {
	name := catalog.ReleaseOf(table)
	release, recorded := known.Release(name)
	switch {
	case !recorded: // the leader may know it already
		return status.Errorf(codes.Unavailable, "table: this node knows no release %q, so it cannot tell whether the certificate is for its model: see `freshet release list`", name)
	case release.Model.String() != model:
		return status.Errorf(codes.PermissionDenied, "table: %q is of model %s, and this certificate is only for model %s", table, release.Model, model)
	}
	return nil
}

func checkWriterOfModel(model, writer string) error {
	if writer == "" || writer == layoutsWriter || strings.HasPrefix(writer, model+"/") {
		return nil
	}
	return status.Errorf(codes.PermissionDenied, "writer: this certificate is only for model %s, and may fence no trainer of another: name the writer %.200q", model, model+"/"+writer)
}
