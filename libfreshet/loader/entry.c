//go:build cgo

// The functions of freshet.h. Each makes sure that Go's threads exist, and only then enters Go, which would hang without them.

#include <pthread.h>
#include <stdio.h>

#include "_cgo_export.h"

static int is_forked;

static void note_fork(void) { is_forked = 1; }

__attribute__((constructor)) static void watch_forks(void) { pthread_atfork(NULL, NULL, note_fork); }

static freshet_status refuse_child(freshet_error *error) {
  if (error != NULL) {
    snprintf(error->message, sizeof error->message, "%s",
             "this process was forked after libfreshet was loaded: load it in the child with dlopen, or call exec");
  }
  return FRESHET_FORKED;
}

freshet_status freshet_open(const freshet_options *options, uint32_t timeout_ms, freshet_reader *reader,
                            freshet_error *error) {
  return is_forked ? refuse_child(error) : goOpen((void *)options, timeout_ms, reader, error);
}

freshet_status freshet_close(freshet_reader reader, freshet_error *error) {
  return is_forked ? refuse_child(error) : goClose(reader, error);
}

freshet_status freshet_describe(freshet_reader reader, const char *table, freshet_table *description,
                                freshet_error *error) {
  return is_forked ? refuse_child(error) : goDescribe(reader, (void *)table, description, error);
}

freshet_status freshet_lookup(freshet_reader reader, const freshet_query *queries, size_t query_count,
                              const freshet_buffers *buffers, uint32_t timeout_ms, freshet_error *error) {
  return is_forked ? refuse_child(error)
                   : goLookup(reader, (void *)queries, query_count, (void *)buffers, timeout_ms, error);
}

freshet_status freshet_start(freshet_reader reader, const freshet_query *queries, size_t query_count,
                             const freshet_buffers *buffers, uint32_t timeout_ms, freshet_call *call,
                             freshet_error *error) {
  return is_forked ? refuse_child(error)
                   : goStart(reader, (void *)queries, query_count, (void *)buffers, timeout_ms, call, error);
}

freshet_status freshet_wait(freshet_call call, uint32_t wait_ms, freshet_error *error) {
  return is_forked ? refuse_child(error) : goWait(call, wait_ms, error);
}

freshet_status freshet_cancel(freshet_call call, freshet_error *error) {
  return is_forked ? refuse_child(error) : goCancel(call, error);
}

freshet_status freshet_decode(uint32_t format, uint32_t dimension, const void *values, size_t value_bytes,
                              float *weights, size_t weight_count, freshet_error *error) {
  return is_forked ? refuse_child(error)
                   : goDecode(format, dimension, (void *)values, value_bytes, weights, weight_count, error);
}

freshet_status freshet_load(freshet_reader reader, const freshet_model *model, uint32_t timeout_ms,
                            freshet_reader *loaded, freshet_error *error) {
  return is_forked ? refuse_child(error) : goLoad(reader, (void *)model, timeout_ms, loaded, error);
}

freshet_status freshet_refresh(freshet_reader loaded, uint32_t timeout_ms, freshet_reader *next, freshet_error *error) {
  return is_forked ? refuse_child(error) : goRefresh(loaded, timeout_ms, next, error);
}

freshet_status freshet_read_tensor(freshet_reader loaded, const char *table, const char *name, float *weights,
                                   size_t weight_count, freshet_error *error) {
  return is_forked ? refuse_child(error)
                   : goReadTensor(loaded, (void *)table, (void *)name, weights, weight_count, error);
}
