/* libfreshet: looks up rows and loads towers from one region of a Freshet cluster.
 *
 * Every function may be called from any thread at any time. Each returns a status, and for any other than FRESHET_OK
 * writes the reason into `error`, which may be NULL. No pointer is kept after a function returns, except by
 * freshet_start. A handle that has ended, or was never given out, is FRESHET_INVALID.
 *
 * The first call starts threads, which a fork does not copy. In a child that was forked after that call, every function
 * returns FRESHET_FORKED. Do not unload the library with dlclose.
 */
#ifndef FRESHET_H
#define FRESHET_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef enum {
  FRESHET_OK = 0,
  FRESHET_PENDING = 1,      /* freshet_wait: the lookup has not ended yet. */
  FRESHET_STAYED = 2,       /* freshet_refresh has succeeded, but in the old release: the live one cannot be loaded. */
  FRESHET_UNAVAILABLE = -1, /* No fresh answer came in time. Try again, or in another region. */
  FRESHET_MISFIT = -2,      /* The cluster has another model than the one that was described. */
  FRESHET_INVALID = -3,     /* An argument is wrong. */
  FRESHET_CANCELLED = -4,
  FRESHET_FORKED = -5,
  FRESHET_INTERNAL = -6     /* A bug in the library, a missing file of it, or a pointer to unmapped memory. */
} freshet_status;

typedef struct { char message[1024]; } freshet_error;

/* All are little-endian. A row in FRESHET_INT8 has a byte for each weight, and then an fp32 scale and bias. */
enum { FRESHET_FP32 = 1, FRESHET_FP16 = 2, FRESHET_BF16 = 3, FRESHET_INT8 = 4 };

/* Zero is never a handle. */
typedef uint64_t freshet_reader;
typedef uint64_t freshet_call;

/* Readers */

typedef struct {
  const char *relays;  /* The addresses of some of the region's relays, with commas between them. */
  const char *tls;     /* A reader's folder from `freshet certs`, or NULL for a cluster without TLS. */
  const char *model;   /* NULL for the tables at the top of the cluster's configuration. */
  const char *release; /* NULL to follow the model's live release. Give at most one of model and release. */
} freshet_options;

/* Each lookup of this reader reads one release, but two lookups may read two. freshet_load gives one that stays. */
freshet_status freshet_open(const freshet_options *options, uint32_t timeout_ms, freshet_reader *reader,
                            freshet_error *error);

/* Readers that come from one freshet_open share their connections, which end with the last of them. */
freshet_status freshet_close(freshet_reader reader, freshet_error *error);

typedef struct {
  char release[256];  /* The release that a lookup would read now. */
  uint32_t format;
  uint32_t dimension; /* Zero for a dense table. */
  uint64_t row_bytes;
  uint64_t version;   /* Of a tower that this reader has loaded, and otherwise zero. */
  uint32_t in_eval;   /* Whether that tower was copied in eval mode, in which some modules merge weights. */
} freshet_table;

/* It asks no node. */
freshet_status freshet_describe(freshet_reader reader, const char *table, freshet_table *description,
                                freshet_error *error);

/* Lookups */

/* A table that has another format or dimension is FRESHET_MISFIT. Ids may repeat. */
typedef struct {
  const char *table;
  uint32_t format;
  uint32_t dimension;
  const uint64_t *ids;
  size_t count;
} freshet_query;

/* Each column gets the first query's rows, then the second's, and so on. None need be cleared, and none may overlap. */
typedef struct {
  void *values;       /* The rows end to end, with zeros for one that was not found. */
  size_t value_bytes; /* The room in values. */
  uint64_t *versions;
  uint8_t *found;
  uint8_t *answered;  /* It may be NULL. After FRESHET_UNAVAILABLE it has 1 for each row that can still be used. */
  size_t rows;        /* The room in each of the last three. */
} freshet_buffers;

/* It takes up to 4,096 queries, with 16,777,216 rows in all. */
freshet_status freshet_lookup(freshet_reader reader, const freshet_query *queries, size_t query_count,
                              const freshet_buffers *buffers, uint32_t timeout_ms, freshet_error *error);

/* Begins the same lookup, and returns at once. The ids and the columns must stay until the call has ended, which is when
 * freshet_cancel returns, or freshet_wait returns anything but FRESHET_PENDING. One of the two must end each call. */
freshet_status freshet_start(freshet_reader reader, const freshet_query *queries, size_t query_count,
                             const freshet_buffers *buffers, uint32_t timeout_ms, freshet_call *call,
                             freshet_error *error);

/* Returns the lookup's status, or FRESHET_PENDING after wait_ms, which may be zero. If the rows or the reader's towers
 * may have passed the staleness bound by now, it returns FRESHET_UNAVAILABLE. */
freshet_status freshet_wait(freshet_call call, uint32_t wait_ms, freshet_error *error);

/* It returns within about 5 ms, and leaves the columns in any state. A freshet_wait on another thread returns too. */
freshet_status freshet_cancel(freshet_call call, freshet_error *error);

/* Turns whole rows into floats. weight_count must be the number of their weights. */
freshet_status freshet_decode(uint32_t format, uint32_t dimension, const void *values, size_t value_bytes,
                              float *weights, size_t weight_count, freshet_error *error);

/* Towers */

/* An entry of a PyTorch state_dict. */
typedef struct {
  const char *name;
  const int64_t *shape;
  size_t rank;
  const char *tied_to;     /* NULL, or the name of an earlier entry that is the same tensor. */
  const int64_t *integers; /* NULL, or the values of a buffer of integers or booleans, which must be the trainer's. */
  size_t integer_count;
} freshet_tensor;

/* A dense table in fp32, with all the entries of its module apart from embeddings that have tables of their own. */
typedef struct {
  const char *table;
  const freshet_tensor *tensors;
  size_t tensor_count;
} freshet_tower;

typedef struct {
  const char *table;
  uint32_t format;
  uint32_t dimension;
  /* NULL, or the options that the ranker applies, as JSON: {"num_embeddings": 1000, "mode": "sum"}. If a tower's trainer
   * has recorded others, the load is FRESHET_MISFIT, and the error has the trainer's. */
  const char *options;
} freshet_embedding;

/* What a ranker was built for. Tables are named without a release. */
typedef struct {
  const freshet_tower *towers;
  size_t tower_count;
  const freshet_embedding *embeddings;
  size_t embedding_count;
} freshet_model;

/* Gives a new reader that has the model's towers, and stays with their release. Its towers never change, so use one such
 * reader for all of a request. Its lookups are FRESHET_UNAVAILABLE once a tower may have passed the staleness bound. */
freshet_status freshet_load(freshet_reader reader, const freshet_model *model, uint32_t timeout_ms,
                            freshet_reader *loaded, freshet_error *error);

/* Gives the successor of a loaded reader, in the live release unless one was named. Call it every few seconds: it fetches
 * only the towers that have changed. Close the old reader when its last request has ended. */
freshet_status freshet_refresh(freshet_reader loaded, uint32_t timeout_ms, freshet_reader *next, freshet_error *error);

/* Copies a tensor in row-major order. weight_count must be its size. */
freshet_status freshet_read_tensor(freshet_reader loaded, const char *table, const char *name, float *weights,
                                   size_t weight_count, freshet_error *error);

#ifdef __cplusplus
}
#endif

#endif
